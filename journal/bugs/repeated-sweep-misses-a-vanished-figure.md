# A repeated sweep passed though a figure had become unknown

- **Found by:** a model's test as an operator.
- **How it showed:** It named no run, and exited with 0.
- **Cause:** An empty cell looked like a column that the table lacks.
- **Fix:** Empty cells are kept, and one that had a figure differs.
- **Test:** `test_a_figure_that_has_become_unknown_differs` in `tests/e2e/sweeps/test_repeats.py`.
- **Cost:** None.
