# On a counted CPU, a module's poll of 2 µs cost 194 µs

- **Found by:** a model's run of Homa's own `homa_test`.
- **How it showed:** Homa's round trip took 246 µs. It now takes 7.2, and 7.3 without polling.
- **Cause:** The kernel's clock stands still until a task has looked at it 4,096 times, and all those rounds were charged.
- **Fix:** A call that runs `schedule()` without sleeping is polling. Its thread pays for the round, and then resumes it, so the clock moves by what the loop costs, on the right core. Any other loop is still found by its looks. Its stall stands for those rounds, which are taken off the count.
- **Test:** `test_a_poll_in_the_kernel_takes_its_own_time` in `tests/counted_linux`.
- **Cost:** A loop of the second kind, such as Homa's pacer, takes time but no core, as `udelay` does.

A clock that moved with each counted instruction was not built. A poller would have run through its whole wait at once, and missed the packet that came in it.
