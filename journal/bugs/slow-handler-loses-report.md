# A polling thread used up the grace of one that reported

- **Found by:** a model's test of the release.
- **How it showed:** About half of 100,000 rows, in a complete run.
- **Cause:** Polls counted for the whole program. Once one thread had made 5 million, every thread's clock reads backed off, and a lone poller's back-off kept the CPU.
- **Fix:** Vain polls are counted for each thread, and its program's work takes them back, so a poller that holds a lock slows no report. Backing off always sleeps. Polls are no work, and work is priced as on a real host, up to a minute. A thread that has neither waited nor polled in the grace's last second fails the run.
- **Test:** `test_a_poller_does_not_use_up_the_grace_of_a_thread_that_reports` in `tests/e2e/execution/test_fair_costs.py`. The three after it test the bound.
- **Cost:** A program that makes calls for ever is cut off after 187 million, not 10 million, which took 10 to 20 s on a busy machine. Each thread that polls for ever makes 5 million exact polls.

## The rest

- **How it showed:** 6 million clock reads before a report lost it, in a complete run.
- **Fix:** Before a thread backs off, its loop is rehearsed with the clock standing still (`exec/rehearsal.hpp`). If its registers or memory change nonetheless, it counts, and its polls stay exact until they would have taken a real host a minute. The rehearsal is repeated during the back-off, since the thread may go on to another loop.
- **Test:** `test_a_loop_that_counts_its_polls_at_the_end_gets_to_its_report`, in the same file.
- **Cost:** A thread that ignores the signal and counts its polls for ever makes up to 187 million calls or 3 billion clock reads, not 5 million.
