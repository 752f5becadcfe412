# A late TCP player whose child reads went unnoticed

- **Found by:** a model's test of [the fix for Linux's stack](late-readers-load-is-off-on-linux.md), which left it.
- **How it showed:** a `carried_load` that was too low, by up to 16%, and not null.
- **Cause:** the streams were the parent's, which had bound the port, and the child reported.
- **Fix:** if a process that reports has had no streams, what was read late of its ancestors' counts. So does that of processes that have ended, since the first fix missed a child that outlives its parent.
- **Test:** `test_an_own_player_that_reads_late_gives_no_load` in `tests/e2e/results/test_fates.py`.
- **Cost:** a helper that ends with TCP bytes unread leaves the load of a player without streams null.
