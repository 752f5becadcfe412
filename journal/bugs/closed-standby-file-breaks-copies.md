# Others could not copy the folder of a run that had had a standby

- **Found by:** a model's test of the fix that gave the standby a secret.
- **How it showed:** another user's `cp -r` of a complete run exited with 1.
- **Cause:** `committed/standby`, which only its owner can read, outlived its use.
- **Fix:** it is removed when the run ends for good. A run that can be resumed still needs it.
- **Test:** `test_a_complete_run_leaves_no_file_that_others_cannot_copy`
