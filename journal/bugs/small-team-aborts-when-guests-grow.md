# A run that fitted four machines aborted on the two that it had chosen

- **Found by:** a model's reading of the code, and then a run under a stand-in for the OOM killer
- **How it showed:** Guests took their memory late. Each recovery started the same two workers, left one out, and so made the next shares larger.
- **Cause:** Five parts of the code chose fewer workers, and none knew what a machine can hold. A share that was too large counted against its worker. Two retreats each covered one case, and only just after the choice.
- **Fix:** Workers report their limits, and each epoch their memory and processes. `Bearing` checks every division, shift and move against those, with the worker's own formula. What cannot be foreseen is left to `Widener`: a failure at work first spreads the hosts over all live workers, evenly, by memory or by process ids, and only then counts against the worker. Both retreats are gone.
- **Test:** `tests/cluster/capacity_test.cpp` runs the real coordinator and deciders on machines with two hosts to spare, under late growth, a slow machine and waves of restarts (1,500 seeds passed once; CI runs 220). `tests/e2e/cluster/test_tight_machines.py` has real limits.
- **Cost:** A guest that is killed from outside cannot be told from a lack of memory. If its worker had more than an even share, the run then stays spread for ten timeouts, perhaps with a narrower window. A worker that was left out may cost one more recovery.

The simulation found two mistakes in the first version. A failure in a shift was judged by the shares before it, so the worker was blamed. And under `--workers auto` the run did not count absent machines as wanted, so the failures while they were away added up to an abort.

A ceiling that would last for the whole run was considered, and dropped: one killed guest would have ended all balancing for a week. So a need that shows only between two epochs' ends can cost another recovery after 100 s, 400 s and so on.

The test of the sizer's retreat went with it, for one that it goes no lower than what can hold the run. `test_all_take_part_if_the_first_team_lacks_memory` now asks that no team is tried at all.
