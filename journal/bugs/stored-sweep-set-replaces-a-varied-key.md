# `sweep FOLDER --set` replaced a varied key that was spelt with brackets

- **Found by:** a model's test as an operator.
- **How it showed:** `sweep.csv` listed values that never ran.
- **Cause:** The keys were compared as text.
- **Fix:** They are split as `--set` splits them, and a varied key loses its blanks.
- **Test:** `test_a_varied_key_is_kept_however_it_is_spelt` in `tests/e2e/sweeps/test_repeats.py`.
- **Cost:** None.
