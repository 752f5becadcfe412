# A counted CPU skipped no polling loop if calls were free

- **Found by:** an independent check of the promises. [The free CPU](free-calls-stop-skipping.md) was mended first.
- **How it showed:** A wait of five virtual seconds had not ended after 40 s.
- **Cause:** Skipping was off if `call_cost` was below 1 ns. A fruitless call then ends with a second wait, up to that least cost.
- **Fix:** It is on, and two things now last through such a call:
  - The time at which it began moves with a skip. A thread that was skipped in the middle of its call had found its nanosecond long over, and ended 2 ns early.
  - What the call has noted for the proof is kept across the second wait. Other threads and horizons had erased it, so the count of polls followed the placement.
- **Wrong guess:** that removing the condition would do. The script passed, and two of eight drawn programs of spinning threads did not.
- **Test:** `test_threads_that_are_skipped_amid_a_free_call_still_pay_its_least_cost` in `tests/e2e/execution/test_counted_cpu.py`.
- **Cost:** At such a `call_cost`, a fruitless call copies its note twice. No result moves.
