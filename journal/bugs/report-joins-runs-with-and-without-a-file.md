# One line joined runs with and without a file

- **Found by:** two sweeps, between which an optional settings file was made, by a model
- **How it showed:** One line, "all runs", went through both.
- **Cause:** Only a file's content was a version, and a missing file has none.
- **Fix:** What a look-up found is a version too.
- **Test:** `tests/e2e/reports/test_joined_sweeps.py`, `test_no_line_joins_runs_with_and_without_a_file`
- **Cost:** None.
