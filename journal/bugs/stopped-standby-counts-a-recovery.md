# A stopped standby's folder counted a recovery

- **Found by:** a test that compared the two folders of a stopped run
- **How it showed:** `recoveries` was 1, and 2 after a resume.
- **Cause:** A standby writes the results of an ended run as a resume would, and each resume counts as one.
- **Fix:** A run that has ended is not told to its coordinator as resumed.
- **Test:** `test_a_standby_that_is_stopped_with_its_run_counts_no_recovery`
- **Cost:** None.
