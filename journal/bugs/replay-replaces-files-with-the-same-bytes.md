# `replay --program` replaced every file with the same bytes

- **Found by:** a model's reading of the project's own records.
- **How it showed:** A script's twin under another name was replaced too.
- **Cause:** Pins were matched by their content, to find one file under both of its paths.
- **Fix:** They must have one real path too.
- **Test:** `test_replay_replaces_no_other_file_with_the_same_bytes` in `tests/e2e/inputs/test_commands_on_stored_runs.py`.
- **Cost:** None.
