# A listing beside a shown file named reports and secret settings

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed:** A report that was written beside a Python script kept its sweep from going on, and the name `prod.env` reached the workers.
- **Cause:** `is_secret` judged a file by its content, or as settings, only if it was asked for. Any other was withheld anyway, until listings named those.
- **Fix:** `is_neighbour` judges a withheld file so too.
- **Test:** `test_such_a_listing_has_no_report_secret_or_state` in `tests/e2e/inputs/test_hidden_inputs.py`.
- **Cost:** None, since those files were read already, to tell programs from data.
