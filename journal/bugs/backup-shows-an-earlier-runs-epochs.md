# A backup that once held another run was broken by that run's joined files

- **Found by:** a model's reading of the code.
- **How it showed:** `verify` said `BROKEN` of a copy that had every file of the second run.
- **Cause:** a joined file outranked a file of its own, and of two joined files any could win.
- **Fix:** readers are offered every copy of a manifest, and take the one that continues the chain from the run's record. So joined files need not name their run, and those of model 14 are served too.
- **Test:** `test_a_backup_that_held_a_longer_run_is_the_run_that_was_copied_last`.
- **Cost:** none.
