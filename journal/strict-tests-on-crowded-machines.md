# Tests of clusters on a crowded machine

**Problem.** CI runs at a load of about 100, and two tests failed there by chance. One showed [a bug](bugs/stopped-worker-hides-in-a-crowd.md). We then read all of `tests/e2e/recovery` and `tests/e2e/cluster`.

**A resume may mend in two steps.** `test_joined_epochs_are_verified…` expected one line for 500 epochs. But a damaged folder is mended as soon as the first worker joins, and that one lacks a part of the last few.
Holding the second worker back gave `mended 498 epochs`, and then `3 of them new to the folder`. The system is right, so the test now adds the steps up.
Our first guess was that the keepers were more than three epochs ahead. By the code they are at most one ahead, since an epoch is prepared in the queue that stores the one before.

**A paced run is not exempt from the `Decider`.** It is left alone only while it holds its dilation, which it does not on a crowded machine. A worker may then lose its hosts, sit out, or be left out as slow.
So a test that kills worker 1 and expects a restore, or counts the partitions at the end, could fail though the run was right.

| Option | |
|---|---|
| Allow for each outcome in the assertions | Weaker: a restore that never happened would pass. Used only where the test is about the run's own choice. |
| `--no-rebalance` in the options that all tests share | The default policy would hardly be tested, and tests of drawn shifts would pass without any. |
| **`--no-rebalance` in those tests alone,** as `ALL_PLAY` | Every assertion stays. |

A test that needs shifts and a member's death stops its victim first, and kills it only if it is then still at work.
Two tests asked `status` once and needed every live worker's answer within its 1.5 s. They now ask until it has them.

**Measured.** Both folders passed with 24 tests at once on 8 busy cores. The slowest, `test_a_robbed_machine_sits_out…`, took 232 s of the 600 that it may wait.
Every gauge then read nearly its limit of 4. What all members lose is taken off their readings but not off an idle machine's probes, which count three times, so the idle one seemed worse than the stopped one until it read 3.
With 20 copies of a test on 24 cores, a sound worker read about 1. To take the common loss off the probes too was not tried, since it changes whom real clusters choose.
