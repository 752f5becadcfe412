# After an upgrade, `resume` rebuilt a lost folder and deleted it again

- **Found by:** losing an earlier release's folder
- **How it showed:** The command that the refusal printed had no file to run.
- **Cause:** A refusal undoes all writes, and `experiment.yaml` was written only once the run went on.
- **Fix:** A refusal for a changed model keeps what was rebuilt, and writes that file.
- **Test:** `tests/e2e/releases/test_model_2_folders.py`, `test_a_folder_that_is_rebuilt_under_a_changed_model_can_be_run_afresh`
- **Cost:** None.
