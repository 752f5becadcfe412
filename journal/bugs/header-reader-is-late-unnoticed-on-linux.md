# A late player that read only headers went unnoticed on Linux

- **Found by:** a model's test of [the fix for Linux's stack](late-readers-load-is-off-on-linux.md), which left it.
- **How it showed:** a `carried_load` that was too low, by up to 16%, and not null.
- **Cause:** only the bytes that a call returned counted as late.
- **Fix:** the last datagram that waits at a port takes all that was cut off before.
- **Test:** `test_an_own_player_that_reads_late_gives_no_load` in `tests/e2e/results/test_fates.py`.
- **Cost:** for such a player `late_bytes` may be too high, if its socket was never empty.
