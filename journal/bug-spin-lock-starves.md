# A polite waiter never got a spin lock

- **Found by:** a lead from the manual's caveats.
- **How it showed:** 9,950,726 turns for one thread and 0 for the other.
- **Cause:** the holder made all its calls under the lock, and only a call ends a turn.
- **Fix:** after 16 vain yields, and at most once in 4,096 calls' time, a rival takes a seeded number of single steps after its call, and its turn ends there or just before an atomic instruction (`runtime/sched/starving.cpp`). Repeats of one instruction count once, and no turn ends in a stub or a restartable sequence. The case now gives 4,917,873 and 5,030,768.
- **Test:** `test_a_spin_lock_changes_hands_at_the_same_times_in_every_run` in `tests/e2e/test_program_state.py`, also after a kill, without dispatch, and in a replay.
- **Cost:** Not measured.
- **What else was weighed:** a drawn number of steps alone seldom hits a window of three instructions. A waiter that sleeps between its tries is not helped: it looks like any periodic thread.
