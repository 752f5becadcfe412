# A folder that was run again without `hide` still missed a file behind a link

- **Found by:** a model, by a fuzzer of `show` and `hide`, against fresh runs.
- **How it showed:** The program used its defaults, and a fresh run its settings.
- **Cause:** `pins_under` had its own copy of the rule for hidden files, which followed no links.
- **Fix:** It asks `Visibility` under the old and the new settings, and drops each pin and listing on which the two differ.
- **Test:** `test_a_stored_run_with_other_lists_equals_a_fresh_one`, with drawn lists.
- **Cost:** None.
