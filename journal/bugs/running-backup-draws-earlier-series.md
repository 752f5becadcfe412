# The report of a running run's backup drew an earlier run's series

- **Found by:** a model's test of [the fix for tables](running-backup-draws-earlier-tables.md).
- **How it showed:** A killed run was copied over the backup of one whose hosts had logged a `series.csv`. `report` drew those series too, and likewise a left-over `goodput-draft.csv`.
- **Cause:** A run has no `files.csv` before its end, so `Snapshot` took each such file for the run's.
- **Fix:** It takes a series only if an epoch up to the summary's time wrote it. We had feared reading all epochs, but it can stop once each series has begun. A series' first rows no longer wait for their host's turn, so a copy has all that those epochs name. The draft exists from the start of any run that measures goodput, so a copy replaces the old one.
- **Weighed, and not built:** Making the series anew from the epochs would read them all for every report. A list in the summary would grow with the hosts.
- **Test:** `test_nor_any_series_or_draft_of_an_earlier_one` in `tests/e2e/recovery/test_foreign_changes.py`, and `HostFoldersTest.a_new_series_does_not_wait_for_its_turn`.
- **Cost:** A partial report reads the epochs up to the start of the last series, and all of them in such a backup. If it may not read them, it draws every series, as it does without `files.csv`. A run under way may have a draft with no rows.
