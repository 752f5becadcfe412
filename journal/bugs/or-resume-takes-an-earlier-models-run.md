# `--or-resume` passed off an earlier model's complete run

- **Found by:** a model's test as an operator.
- **How it showed:** It printed a slowdown of 82 with status 0, where that line gives 1.27.
- **Cause:** The wanted identity was worked out with the folder's model, which is right only for a run that is then proved from time zero.
- **Fix:** A complete run of another model is refused.
- **Test:** `test_a_job_does_not_take_a_complete_one_for_todays` in `tests/e2e/releases/test_model_14_folders.py`.
- **Cost:** None.
