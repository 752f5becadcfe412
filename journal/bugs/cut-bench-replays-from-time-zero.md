# After a cut between the team and those that sat out, one loss sent the run back to time zero

- **Found by:** a fault test by a model, on real processes
- **How it showed:** In four tries of seven the recovery chose the three idle workers, and not the member that held the checkpoint.
- **Cause:** Such a cut [is borne](../losing-idle-workers.md), so checkpoints then have copies only in the team. A recovery left out the fewest workers that explained the cut, whoever held what.
- **Fix:** If a link between the last team and another worker fails in a restore, and only the team has the checkpoint, all others rest as slow newcomers do, provided that the team can hold the run.
- **Test:** `tests/cluster/fitness_test.cpp`, `a_recovery_stays_on_the_side_of_a_cut_that_has_the_checkpoint`
- **Cost:** Spares that are not cut off rest too. If the newcomers are found slow first, they are still passed over one timeout after another.
