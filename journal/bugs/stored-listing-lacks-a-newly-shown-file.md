# A folder that was run again with `show` did not list what was newly shown

- **Found by:** a model, by a fuzzer of `show` and `hide`, against fresh runs.
- **How it showed:** A wildcard found nothing, though the file could be opened by name.
- **Cause:** Every stored listing of the working folder was kept.
- **Fix:** See [the account](stored-run-ignores-hide-behind-a-link.md).
- **Test:** `test_a_stored_run_with_other_lists_equals_a_fresh_one`.
- **Cost:** None.
