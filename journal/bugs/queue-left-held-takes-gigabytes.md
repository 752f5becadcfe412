# A queue that stayed held took gigabytes

- **Found by:** a model's comparison of [the fix for held queues](held-queue-vanishes-from-ports-table.md) with the release, before any release had it
- **How it showed:** One port at 1 µs took 3.2 GB over an idle run of 10 s.
- **Cause:** The meter made a sample of every interval of an idle stretch, all in one epoch.
- **Fix:** It records the stretch once, and the table makes the rows 256 intervals at a time.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_a_queue_that_stays_held...`
- **Cost:** The table still has a row for each interval.
