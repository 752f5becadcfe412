# A goodput report that ended within its last interval passed for whole

- **Found by:** the fix [for cut reports](cut-goodput-report-passes-for-whole.md), which left it.
- **How it showed:** A player kept the last 10 of 100 rows in a buffer. The last cell was too low, with no warning.
- **Cause:** The records told only in which interval datagrams had come, and not whether after the last row.
- **Fix:** A measured host records its latest arrival for a player. If that is after the last row, and an unfinished flow's sender had datagrams in that interval, the cells are empty from there on. The run's end cuts off a sound player too, so a step or a hundredth of an interval is allowed. A player that lags, but reports until the end, has what it read, as the bundled ones do.
- **Test:** `test_a_report_that_ends_within_the_last_interval_is_not_whole` and `test_a_sound_report_that_the_stop_cuts_off_is_whole` in `tests/e2e/results/test_fates.py`.
- **Cost:** One record for each such host and epoch. A player that writes rows, whose incoming flow stalls while acknowledgements still come to it, has that last interval empty.
