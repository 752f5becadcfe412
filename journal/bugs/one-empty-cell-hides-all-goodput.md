# One empty cell took a run's goodput out of the report

- **Found by:** a model's reading of the project's own records.
- **How it showed:** A complete run whose last cell was unknown had no figure of goodput, and none of its flows had one.
- **Cause:** Only an aborted run was drawn up to its first empty cell.
- **Fix:** Every run is. A flow's own figure is left out only if a cell of its two hosts is empty while it lasts.
- **Test:** `test_a_report_that_ends_within_the_last_interval_is_not_whole` in `tests/e2e/results/test_fates.py`.
- **Cost:** None.
