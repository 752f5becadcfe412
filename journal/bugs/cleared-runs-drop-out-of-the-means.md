# Cleared-out runs left a sweep's means for good, once one table had lacked them

- **Found by:** deleting `committed/` and `flows.csv` of three runs, sweeping a fourth alone, and then all four
- **How it showed:** The means were of one seed. Further tries called the three `aborted` and `damaged` by turns.
- **Cause:** The fix of [damaged-run-stays-in-the-means](damaged-run-stays-in-the-means.md) compared only with the newest table, and resumed damaged runs that had nothing to resume.
- **Fix:** The kept tables count too. A damaged run without `committed/` is audited again, and is listed as `damaged` until it has passed.
- **Test:** `tests/e2e/sweeps/test_going_on.py`, `test_a_run_that_was_cleared_out_counts_by_any_table_that_was_kept`
- **Cost:** None.
