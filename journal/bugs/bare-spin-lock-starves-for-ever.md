# A waiter at a bare spin lock kept step with the holder

- **Found by:** a model's reading of the fix of [`unchanged-atomic-costs-a-pause`](unchanged-atomic-costs-a-pause.md). It was in no release.
- **How it showed:** For one length of a critical section in four, `while (flag.test_and_set());` never got its lock.
- **Cause:** The charge that was deleted had also held the seeded part of an instruction that broke the lockstep.
- **Fix:** Where a thread beside others meets its drawn deadline at an atomic instruction that changes nothing, it slips by one instruction. So its tries wander through the holder's round.
- **Test:** `test_a_waiter_that_never_pauses_does_not_keep_step_with_a_locks_holder` in `tests/e2e/execution/test_side_by_side.py`. The next compares skipping with every round.
- **Cost:** At most one instruction in about 250 ns, and one single step for each such deadline. Beside other threads, no proof skips a loop that has such an instruction.

A picosecond for each failed try would have made every atomic instruction a single step again, and still locks to a few lengths of the holder's round.
