# `docs/experiment` counted as `/experiment`

- **Found by:** an independent test of the fixes.
- **How it showed:** A comment made a probe of `/traces` stop a sound run.
- **Cause:** `writes` did not look at what stood before `/experiment`.
- **Fix:** It does, as for any other path, unless `/..` follows.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`, `test_another_folder_named_experiment_is_not_the_short_name`
- **Cost:** None known.
