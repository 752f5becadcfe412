# The report of a running run's backup drew an earlier run's tables

- **Found by:** a model's test of the fix for backups without `--delete`.
- **How it showed:** a running or killed folder was copied over an earlier run's backup. `report` drew that run's TCP windows and goodput, though this run measures neither.
- **Cause:** a run has no `files.csv` before its end, and `Snapshot` copied every table that it found.
- **Fix:** it copies only the tables that the recorded experiment has before its end.
- **Test:** `test_the_backup_of_a_running_run_draws_no_table_of_an_earlier_one`
- **What remained:** [the hosts' series, and the draft of the goodput](running-backup-draws-earlier-series.md).
