# A launch read all data beside the experiment, deaf to signals

- **Found by:** an independent test of the fixes.
- **How it showed:** beside 800 GB, `run` printed nothing and outlasted SIGTERM.
- **Cause:** ee967628 took away the bound on hashing.
- **Fix:** it hashes 1 GiB at most, the smallest files first. Refusing a larger folder was rejected, since 0.3.0 runs it.
- **Test:** `tests/files/content_hashes_test.cpp`.
- **Cost:** a further file goes by its status, so a hard-link backup of it aborts the run by name. So [heeding signals](backup-aborts-at-a-large-input.md) has replaced the bound.
