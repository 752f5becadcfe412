# `SPLICE_F_MORE` was ignored in silence

- **Found by:** a model's test of clients, in the last round.
- **How it showed:** one datagram arrived as two.
- **Cause:** the flag was accepted and not passed on.
- **Fix:** it is listed under `unsupported_calls` when the target is a socket. It is still not obeyed.
- **Test:** `test_what_is_not_obeyed_is_listed` in `tests/e2e/test_long_lives.py`.
- **Cost:** None.
