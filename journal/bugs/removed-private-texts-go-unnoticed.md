# Nobody missed the stored text of a private flow file

- **Found by:** removing files of `committed/` after a run
- **How it showed:** `verify` passed without `committed/answers`, but the folder could not be run again with `--set`.
- **Cause:** Early releases' folders have no such file, so none was demanded.
- **Fix:** From model 10 on `verify` demands it, unless the run's record has the texts too. Where the run wrote the folder, the promise is broken.
  Elsewhere the folder may be the copy of a user who may not read the file, so it is "not checked", with the same exit status.
- **Test:** `tests/e2e/inputs/test_private_inputs.py`, `test_a_private_text_that_is_removed_is_missed`
- **Cost:** Such a user's copy no longer passes `verify`.
