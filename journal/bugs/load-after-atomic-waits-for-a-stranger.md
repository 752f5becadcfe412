# A thread that read another's gauge ran five times too slowly

- **Found by:** a model's test of the fix for ticket locks.
- **How it showed:** A round of 10 ns, with an atomic add and a plain load, took 49.
- **Cause:** Every load soon after an atomic instruction waited for a store in its future, also if the old value would have done.
- **Fix:** The thread is rehearsed with the old value and with the new. It waits only if it spins on the first, and on the second goes on or changes nothing. Giving it the old value for good would break the order of its loads. The first version took a wait whose first `sched_yield` met the dynamic linker for none, so a take that cannot go on now counts as spinning. A debugger hides its breakpoints during any rehearsal.
- **Test:** `test_a_load_after_an_atomic_instruction_waits_for_no_store_that_it_can_do_without` and the next, in `tests/e2e/execution/test_locks.py`.
- **Cost:** A rehearsal for each such load that meets a store in its future.
