# After a double-click, hiding a line left an axis without numbers

- **Found by:** use of the page in a browser, by a model.
- **How it showed:** The axis shrank to the line that was left, and kept its old ticks.
- **Cause:** A double-click on a figure that was not zoomed turned on Plotly's automatic range.
- **Fix:** A double-click only undoes a zoom.
- **Test:** `tests/e2e/reports/test_figures_apart.py`.
- **Cost:** None.
