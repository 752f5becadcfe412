# A run that a sweep called damaged stayed in its means

- **Found by:** changing a digit of a complete run's summary, and starting the sweep again, by a model
- **How it showed:** `means.csv` had a p99 of 46 for 1.45, `sweep.csv` said `complete`, `pack` took both, and no later start tried the run again.
- **Cause:** Runs were audited only for the report, after the tables were written.
- **Fix:** The audit comes before the means. A damaged run's row says `damaged` and has no figures, and the next start resumes it, which writes its results again.
  The first attempt lost the means of folders that were cleared out to save room, which release 0.3.0 kept. Those cannot be rebuilt, so they count while their figures are those of the last table.
  It also lost the means where `drops.csv.zst` was missing: that error was of a kind that was not caught.
- **Test:** `tests/e2e/sweeps/test_going_on.py`, `test_a_damaged_run_leaves_the_tables_until_it_is_rebuilt` and `test_a_run_that_was_cleared_out_counts_while_its_summary_is_the_same`
- **Cost:** `means.csv` appears only once all runs are read for the report. Until then `sweep.csv` still has a damaged run's figures.
