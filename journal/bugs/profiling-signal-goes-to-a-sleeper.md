# `ITIMER_PROF` signalled the sleeping main thread

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A worker got none of 20 samples, and the thread in `pthread_join` all.
- **Cause:** The signal went to the process, and so to its oldest thread.
- **Fix:** A CPU-time clock's timer prefers a thread that uses the CPU, drawn by its share; or else the one that used most of late. A part remains: the clock is looked at once in a millisecond, so a thread that works in shorter bursts may be asleep by then. Two such threads got 2 and 58 samples, and their test asks only that the idle thread gets none. Holding the signal until a look finds a thread at work could hold it for ever.
- **Test:** `test_a_profilers_signals_*` in `tests/e2e/programs/test_lookouts.py`.
- **Cost:** None.
