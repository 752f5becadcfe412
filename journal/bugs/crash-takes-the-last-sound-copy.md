# A program's crash removed the workers' copies although `committed/` was damaged

- **Found by:** a test of a crash after damage to `committed/files/`
- **How it showed:** With the original edited, `resume` and `replay` refused for good.
- **Cause:** The output folder was read back only after the commit that completes a run. A crash ends a run for good too.
- **Fix:** It is read back after a crash's report is written. If it is damaged, the run says so, and the workers keep their state.
- **Test:** `test_a_crash_leaves_the_workers_their_copy_of_a_damaged_input`
- **Cost:** A run that fails waits for one reading of `committed/`.
