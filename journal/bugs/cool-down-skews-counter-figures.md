# With a cool-down, counters were compared over unequal traffic

- **Found by:** comparing a sweep's figures with its tables
- **How it showed:** DCTCP had more marks than NSCC in the figure, and a third fewer in the time that both ran.
- **Cause:** A cool-down lasts until the run's last measured flow is done, and the figures drew whole runs' totals.
- **Fix:** Where any run has a cool-down, the main figures give each count per millisecond of the load that its run played. A figure of the totals says in its title that they include the cool-down. `sweep.csv` and `means.csv` have the rates beside the totals. Counts over one fixed period would be better, but stored runs have none, and programs report theirs without times.
- **Test:** `tests/e2e/reports/test_sweep_figures.py`, `test_with_a_cool_down_counts_are_compared_as_rates` and `test_with_a_cool_down_the_tables_have_rates`
- **Cost:** Those figures' files have new names. Such a sweep's tables have further columns at their end. A rate includes the warm-up.
