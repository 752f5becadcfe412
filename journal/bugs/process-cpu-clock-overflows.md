# A process's CPU clock overflowed with many cores

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** 3,072 hours read as 5,122,043.
- **Cause:** The threads' times were summed in 64 bits of picoseconds.
- **Fix:** Processes, their children and timers count in 128 bits.
- **Test:** `test_the_cpu_time_of_many_cores_does_not_overflow` in `tests/e2e/programs/test_lookouts.py`.
- **Cost:** None.
