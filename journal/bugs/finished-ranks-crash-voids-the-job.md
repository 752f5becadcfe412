# The crash of a rank that had finished left its job without a time

- **Found by:** a model's random traces, in 3 of 80 runs.
- **How it showed:** Rank 0 was through at 1 ms and crashed at 3. The job, which a rank without flows ended at 5 ms, had no time.
- **Cause:** The first flow's source records the end of the hosts without flows. That and its own were one record, so its crash was held against the later.
- **Fix:** They are two computations, and two rows of `trace_ends.csv`.
- **Test:** `test_the_rank_that_stands_in_for_one_without_flows_may_crash_once_it_is_through` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** Such a trace's digest moves.
