# Python's `Path.glob` still skipped files that were not shown

- **Found by:** a tester of [the fix for wildcards](wildcard-skips-files-beside-a-script.md).
- **How it showed:** A sum over `Path("../data").glob("*.csv")` was 10 in place of 60, in a complete run with a warning.
- **Cause:** Any first listing after one question for the folder's status passed for that of `importlib`. `Path.glob` asks one too, as does everyday code.
- **Fix:** [That of the opposite mistake](pythonpath-above-stops-a-sound-run.md): `importlib` is known by its three questions.
- **Test:** `test_so_does_a_listing_by_python_that_first_asks_for_the_folder` in `tests/e2e/inputs/test_hidden_inputs.py`.
- **Cost:** None.
