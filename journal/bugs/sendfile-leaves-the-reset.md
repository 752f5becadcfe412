# The send after a `sendfile` that met a reset gave `ECONNRESET`

- **Found by:** a lead of a model's comparison with Linux
- **How it showed:** Both stacks gave `ECONNRESET`. Linux gave `EPIPE` in 30 of 30 runs.
- **Cause:** `sendfile` stopped at a short write. Linux's tries again, which takes the socket's error.
- **Fix:** It tries again if the socket was reset.
- **Test:** `tests/e2e/programs/test_rare_behaviour.py`, `test_a_sendfile_that_a_reset_cuts_short_takes_the_error`
- **Cost:** A look at the socket's state after each short write.
