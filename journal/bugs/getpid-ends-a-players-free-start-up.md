# `getpid` ended a player's free start-up

- **Found by:** a test of the fix of `rdma-player-starts-late`
- **How it showed:** Behind `sh`, 1,000 bytes at time 0 took 6,726 ns for 5,326.
- **Cause:** Any call that a polling loop may hold ended the free calls, though `getpid`, `getppid`, `rt_sigprocmask` and a `wait4` for a child poll nothing. Shells make all of them.
- **Fix:** Such calls leave the start-up free, as does the exit of a child, which a first try missed. A loop of them still ends it, by the bound on free work. Bash reads a clock, and a pipeline waits, so both end it, as the manual says.
- **Test:** `tests/e2e/baselines/test_players.py`, `test_nor_for_the_shell_that_starts_its_player`
- **Cost:** Wrapped players start up to a few microseconds sooner, so their runs have other digests.
