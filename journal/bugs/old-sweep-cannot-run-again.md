# An earlier release's sweep could not be run again with the `hide` that it now needs

- **Found by:** a model's test of upgrades.
- **How it showed:** every run aborted, and `--set` was refused.
- **Cause:** a stored sweep took no setting.
- **Fix:** it takes `--set` for any key that it did not vary. The digests are still compared.
- **Test:** `test_a_folder_runs_again_without_its_project_and_a_changed_digest_is_named`.
- **Cost:** none.
