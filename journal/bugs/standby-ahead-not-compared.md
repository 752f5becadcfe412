# A standby that was ahead never compared what it had mirrored

- **Found by:** reading, by a model.
- **How it showed:** A coordinator was resumed from an older folder, on workers with empty disks. Its standby set the later epochs aside and mirrored the new ones. A program
  that is not deterministic thus gave two committed histories, and nobody was told.
- **Cause:** Histories were compared from the workers' manifests and the folder's spare ones. A standby writes no spares.
- **Fix:** Manifests that were set aside are attempts in the tree of epochs too. When the standby takes over or the run ends, it compares them, and goes on from them if they reach further.
  One alone decides nothing, since a standby stores each epoch before its commit.
- **Test:** The three tests of `Fork` about mirrored epochs, and `test_a_standby_that_was_ahead_compares_what_is_run_again`.
- **Cost:** One more listing of the ledger at a resume.
- **Notes:** Only the standby fails. The coordinator has ended by then, with one whole history of its own. Sending the epochs back to it would also save running them again, and was not built.
