# A player written to the release stalled on a leading zero

- **Found by:** a tester's runs of the release's players on the new build
- **How it showed:** A player that compares the ids in `after` as text never began a ring's second collective, and the run ended with 0. One that reads numbers was 27% slower.
- **Cause:** The fix of [the straggler's bug](all-reduce-ends-before-straggler-joins.md) marked an id of `{flows}` by a leading zero. A player that ignored it waited for an acknowledgement in each collective.
- **Fix:** `{flows}` has only plain ids again. The marked list is a second file, made only for a program that opens `SLOWLIGHT_EXACT_FLOWS`, as the bundled ones do. In `{flows}` a relaying flow also awaits what its rank's first flow does, which is exact without computation. **It cannot be exact with one:** the true start is the later of an arrival and a delay after other flows, a row has one delay, and nothing that a rank can await lies between its entry and that flow's acknowledgement. A first try was never early, and left the release's `minimal.c` 8 to 11% slower in a ring without any straggler. So a ring's first relays do not wait for the computation, as in the release. That is seen only at a rank that lags, and nobody leaves before that rank's own piece has come by. Trees and halving await the acknowledgement after a computation, as in the release.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_the_plain_list_has_plain_ids_and_adds_no_latency` and `test_a_step_of_the_plain_list_takes_as_long_as_its_slow_replica`
- **Cost:** `{flows}` repeats up to 4,096 ids for each rank and ring, or one step's.
- **Since model 11:** The host resolves all waits, and there is one list.
