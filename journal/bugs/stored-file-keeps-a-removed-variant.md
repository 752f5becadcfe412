# `--set variant=null` on a stored file ran the variant

- **Found by:** a model's test as an operator.
- **How it showed:** The run had the variant's settings, and passed for the baseline.
- **Cause:** A resolved file has its variant and scenario laid over it, and keeps only their names.
- **Fix:** A `--set` that would change them is refused, since what they replaced is not stored.
- **Test:** `test_a_variant_that_is_laid_over_a_stored_file_is_not_passed_off_for_another` in `tests/e2e/inputs/test_stored_inputs.py`.
- **Cost:** None.
