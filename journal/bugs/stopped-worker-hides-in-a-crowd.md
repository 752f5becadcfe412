# On crowded cores a stopped worker kept its place, or the sound one lost it

- **Found by:** CI, in `test_a_slow_worker_gives_way_to_a_spare`. Of 20 copies on 8 busy cores, 6 named nobody in 100 s.
- **How it showed:** One of two workers on a machine was stopped for 20 ms in 23. The hosts left it, but it still held up every round, and by its own estimate the run stayed about ten times slower than on one. In CI the other was replaced, twice.
- **Cause:** Four, which a print of each epoch's figures showed. Two workers wait for each other alike, so the blame goes to one that is known to be slow, and one without hosts is known only by its gauge.
  - The gauge gave one figure, the greater of queueing and stops. It read 1.4 for the stopped worker and 1.0 for the other, which passed for one crowd.
  - It dropped each sample in which the threads ran for under 10 ms, as those of a stopped worker do. So that one could read zero, and the sound one then seemed robbed.
  - A spare that had just come in read zero too, which gives a second replacement.
  - What a worker waited while it was stopped itself was held against the other.
- **Fix:** The gauge reports stops by themselves, net of its own thread's wait for a core, and they are judged apart from the crowd. They then read 1.3 and 0.00, at a load of 100. Short samples are gathered. A worker with no reading says nothing of its machine.
  A waiter's own stops are taken off its waits. In a crowd, a pace that a worker's queueing explains does not make it slow.
- **Test:** `tests/placement/decider_test.cpp`, the two `on_crowded_cores…` and `a_newcomer_without_a_reading…`; `tests/cluster/core_gauge_test.cpp`, `stops_are_told_from_a_crowd…`. The test that found it passed 40 times at once on 8 cores, at a load of 300.
- **Cost:** A gauged worker reads a file of `/proc` 200 times a second.
- **What remains:** The kernel may leave one worker on a far busier core for seconds. With no fault at all, 3 of 20 runs of 50 s then replaced one, at a load of 200. It had computed 5 to 14 times as slowly as the other for at least 3 s, so that is as documented.
- **Not built:** Blaming by who sent last (`tail_s`) would need no gauge, but knows only an epoch's first 256 windows, and not a choked link.
