# On counted cores, a traced replay showed another execution

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** Threads that stamped their tickets by `rdtsc` got other tickets under `replay --strace`.
- **Cause:** An emulated instruction counted towards `linger_before_atomic` only during a try to skip, and a debugged host makes no tries.
- **Fix:** d444bc44 had removed that function for other reasons. The bug's script fails on 0efd1d1c and passes on 05e8f988, so only the test was added.
- **Test:** `test_drawn_threads_do_the_same_everywhere` in `tests/e2e/execution/test_drawn_threads.py`. `SLOWLIGHT_TEST_SEEDS` sets how many programs it draws.
- **Cost:** None.
