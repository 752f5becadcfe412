# Nobody misses the stored text of a private flow file

- **Found by:** removing files of `committed/` after a run
- **How it showed:** `verify` passed without `committed/answers`, but the folder could not be run again with `--set`.
- **Cause:** Early releases' folders have no such file, so none is demanded.
- **Fix:** None. For a while `verify` demanded the file where the summary says model 10. The case passed, but a run that model 1 or 2 began and model 10 resumed says so too, and then failed `verify`
  (`tests/e2e/releases/test_model_1_folders.py`). So it was undone. The demand must go by the release that launched the run, and would still fail the copy of a user who may not read the file.
- **Cost:** None
- **Fix, in model 11:** The run's record lists the file, and `verify` demands what is listed. See `tests/e2e/inputs/test_lost_records.py`.
