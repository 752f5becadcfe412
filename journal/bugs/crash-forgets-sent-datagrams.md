# After a crash, a farewell datagram turned unknown `retransmissions` into 0

- **Found by:** a model's test of the change that made the model's stack afresh after a crash.
- **How it showed:** 0 for null, if a host's second life sent its first datagram at SIGTERM.
- **Cause:** a stack's first datagram assigned the host's mark, which was sound while a host had one stack.
- **Fix:** the mark is only ever set.
- **Test:** `test_a_farewell_after_a_crash_leaves_the_first_lifes_repeats_unknown` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** none.
