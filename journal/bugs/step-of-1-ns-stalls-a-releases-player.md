# A step of 1 ns slowed a player that walks from step to step

- **Found by:** a model that tested the fix [for probes](measuring-goodput-moves-flows.md). No release had it.
- **How it showed:** On a counted CPU its flow took 20 ms for 2.5.
- **Cause:** The step was the only one that divides every interval.
- **Fix:** It is 1 µs. A row at a multiple of that is placed from its step's end backward, so finer intervals keep their sums.
- **Test:** `test_a_row_may_hold_the_sum_of_a_step_that_has_several_intervals`.
- **Cost:** None.
