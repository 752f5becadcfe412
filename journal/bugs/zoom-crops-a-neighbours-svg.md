# Zooming one figure cropped the SVG that its neighbour saved

- **Found by:** use of the page in a browser, by a model.
- **How it showed:** The untouched figure's file had one of its three loads.
- **Cause:** Figures shared one array for their axis's range, into which Plotly writes a zoom.
- **Fix:** Each axis gets a copy.
- **Test:** `tests/e2e/reports/test_figures_apart.py`.
- **Cost:** None.
