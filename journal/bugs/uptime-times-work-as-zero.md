# Work that was timed by `/proc/uptime` took no time

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A loop of 0.03 s on a counted CPU showed 0.00 s.
- **Cause:** Only five calls counted as the clock read that ends a free start-up.
- **Fix:** So do the times in `/proc`, `sysinfo`, a child's `rusage`, and `touch`. The stamp of a write remains: it is taken before anyone asks for it, and counting it would end start-up at the first line of a log.
- **Test:** `test_any_look_at_the_time_ends_a_free_start_up` in `tests/e2e/programs/test_lookouts.py`.
- **Cost:** glibc's `qsort` calls `sysinfo`, and so ends a counted start-up, except while a player of flows prepares.
