# A report of only zeros was said to lack its end

- **Found by:** a model that tested the fix for sound reports.
- **How it showed:** `minimal` took nothing in order, and had empty cells and a false warning.
- **Cause:** The check for a missing report looked at the sum, and not at whether there were rows.
- **Fix:** It looks at the rows.
- **Test:** `test_a_report_of_only_zeros_is_a_goodput_of_zero` in `tests/e2e/results/test_fates.py`.
- **Cost:** None.
