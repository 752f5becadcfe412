# A ticket lock that backed off by `rdtsc` had two holders

- **Found by:** a model's test of the fix for [loads after an atomic instruction](load-after-atomic-waits-for-a-stranger.md).
- **How it showed:** 730 µs of work under the lock passed in 662, and with no `pause` in the delay in as little as 584.
- **Cause:** The 32 single steps ran out within the first delay, so the word was never seen to be awaited. Also, the clock stood still in a rehearsal, so the delay never ended there.
- **Fix:** An `rdtsc` that repeats renews the steps, for two quanta. A rehearsal's clock advances with each call, and begins again at each load of the word, so that an idle round still looks idle. The work now takes 784 µs, with the time that waiters oversleep. Mending the rehearsal alone, the first guess, left it at 662.
- **Test:** `test_and_if_its_wait_backs_off_by_rdtsc` in `tests/e2e/execution/test_locks.py`.
- **Cost:** On several counted cores, the first 500 ns of such a delay after an atomic instruction are single steps.
