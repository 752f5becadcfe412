# Making a bystander nicer slowed other threads' handovers 35 times

- **Found by:** a model's test of [the fix for spinners' niceness](niceness-ignored-by-spinners.md), which caused it.
- **How it showed:** Two threads passed a token by `sched_yield` in 30 ns beside a third that polled, and in 1,035 ns if that had niceness 19.
- **Cause:** A poller kept its turn on account of its nicest rival, and so kept it from its equals too.
- **Fix:** Every poller yields at once. The nicer one then sits out turns, until the others have had the time that their weights give them. That goes by time and not by turns, or beside a thread that works it would poll far too seldom.
- **Test:** `test_a_nicer_bystander_does_not_slow_the_handovers_of_others` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** A turn that is sat out is still a switch of threads.
