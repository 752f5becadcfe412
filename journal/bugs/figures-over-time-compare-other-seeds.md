# Figures over time compared different seeds

- **Found by:** two sweeps with their seeds in different orders, by a model
- **How it showed:** Two unlike curves were labelled only with a buffer that never filled.
- **Cause:** Each group's first run was drawn.
- **Fix:** Each group gives the run whose seed most groups have. Where the seeds still differ, the titles say so.
- **Test:** `tests/e2e/reports/test_joined_sweeps.py`, `test_figures_over_time_are_of_one_seed_or_say_so`
- **Cost:** None.
