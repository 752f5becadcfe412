# A local run that other workers completed kept its `.state`

- **Found by:** resuming a local run with `--listen`
- **How it showed:** Checkpoints and inputs stayed in the hidden folder among the results.
- **Cause:** Only a coordinator with local workers removed it.
- **Fix:** Any `resume` that completes the run does.
- **Test:** `tests/e2e/recovery/test_resume.py`, `test_a_local_run_that_other_workers_complete_leaves_no_state`
- **Cost:** None.
