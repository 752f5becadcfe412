# Tiny values had ticks of 0

- **Found by:** a series near 1e-12, by a model
- **How it showed:** Every tick of its SVG file was labelled 0.
- **Cause:** Numbers were written with nine decimals.
- **Fix:** They are written with 15 significant digits.
- **Test:** `tests/e2e/reports/test_page_in_view.py`, `test_a_tiny_series_has_true_ticks_in_its_file`
- **Cost:** None.
