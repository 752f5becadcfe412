# A recovery waited without bound for the slow link of a worker that had sat out

- **Found by:** a model's reading of the fix for slow spares, and then a run
- **How it showed:** With a link of 1 Mb/s, nothing moved for the 25 s watched, where the other worker alone needed 1.4.
- **Cause:** A worker was spared the timeout if it had a partition at the last commit, since its link had carried the run. One that sits out has a partition too.
- **Fix:** Only those that were in the team are spared.
- **Test:** `tests/cluster/fitness_test.cpp`, `a_recovery_does_not_wait_for_its_slow_link`
- **Cost:** As for a spare: one that merely has much to fetch is left out for a while.
