# `ITIMER_PROF` signalled the sleeping main thread

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A worker got none of 20 samples, and the thread in `pthread_join` all.
- **Cause:** The signal went to the process, and so to its oldest thread.
- **Fix:** A CPU-time clock's timer prefers a thread that uses the CPU, drawn by its share; or else the one that used most of late.
- **Test:** `test_a_profilers_signals_*` in `tests/e2e/programs/test_lookouts.py`.
- **Cost:** None.

## Short bursts

- **How it showed:** A thread that worked for 130 µs at a time got its samples while it slept.
- **Cause:** The clock was looked at once in a millisecond at most, since it may stand still.
- **Fix:** That holds only while its threads sleep. A wake-up aims the timer anew, and it is then at most 1 µs late. Linux's tick is kept as a limit of one expiry in each millisecond of the clock itself.
- **Test:** `test_they_do_so_too_if_those_work_in_short_bursts`, in the same file.
- **Cost:** A test of a flag at each wake-up. A timer on another process's clock can still be 1 ms late.

`test_a_timer_on_a_spinners_cpu_clock_counts_only_its_share` had expected a timer of 900 µs to take 1,000, which was this bug. It now demands 900, as exactly.
