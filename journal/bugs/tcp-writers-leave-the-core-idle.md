# tcp-writers-leave-the-core-idle

- **Found by:** an independent test of the fixes.
- **How it showed:** eight threads on one counted core of Linux's stack sent 4 MB where one sends 23. A regression of cb77dc83.
- **Cause:** the socket stayed locked for the work times the core's sharers, though those then slept on the lock.
- **Fix:** it is locked for the work alone.
- **Test:** `test_writers_that_share_a_core_keep_it_busy`.
- **Cost:** where the writer shares its core with a thread that does not write, the lock ends early.
