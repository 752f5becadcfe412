# `transport` left its link idle after a send that blocked

- **Found by:** measuring the grid of baselines again for the manual.
- **How it showed:** on Linux's stack at 10 Gb/s with an MTU of 9,000, a lone flow took 1.12 to 1.17 times its bytes' time.
- **Cause:** a batch did not fit in the socket's buffer, so the send blocked for 51 µs. The loop then slept for a time that it had worked out before.
- **Fix:** a send first tries not to wait. If it has had to, the loop reads the clock again before it sleeps. `ndp`, `homa` and `hpcc` share that loop.
- **Test:** `test_a_sender_does_not_sleep_on_after_a_send_that_blocked`.
- **Cost:** two more calls for a send that blocks. No pinned digest moved, which reading the clock in every turn would have done.
