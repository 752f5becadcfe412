# `status` said `frozen` of a run that went on

- **Found by:** a test whose firewall also kept `status` from one worker
- **How it showed:** "frozen: no answer from worker 1", while epochs were committed.
- **Cause:** `status` took its own lack of an answer for the run's.
- **Fix:** The other members are witnesses. The coordinator freezes them within 0.75 s of missing a worker, and their clocks stop at once for a member. So if after 1.1 s they may still advance, and their clocks have, the run is `running`.
- **Test:** `tests/faults/test_sitting_out.py`, `test_a_worker_that_only_status_cannot_reach_freezes_nothing`. `test_workers_take_their_share_again_when_a_cut_heals` no longer allows for the wrong answer.
- **Cost:** Such an answer takes 1.1 s. If `status` reaches no member at all, or one window lasts that long, it has no witness and still says `frozen`.
- **A bug in the fix:** It asks more often, so a worker could die between two questions and still be called `responsive`. `test_status_gives_no_times_of_a_worker_that_dies_while_it_asks` showed that.
