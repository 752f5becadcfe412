# A release's stored listing kept its gap under `--set`

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed:** In a folder of be98bc9b, Python had only imported beside `../tools/main.py`. A `--set` made it sum `../tools/*.txt`, and it got 10 for 60, with a warning.
- **Cause:** That release stored only the shown names, and `StoredInputs::pins_under` kept its listing for any run.
- **Fix:** Such a listing serves only a run with the stored settings, which so still runs anywhere as it did. With others the folder is listed anew. If it is not on the machine the run aborts by name, since the stored folder has only hashes of the missing names. `hide` then does without them.
  The release did not mark a listing that lacked only folders or programs, so the count of those hashes tells. And the new run marks the listing, since the gap would otherwise pass for today's in its own folder.
- **Test:** `test_a_listing_that_passed_over_names_serves_only_the_same_settings` and the next two in `tests/e2e/releases/test_model_14_folders.py`.
- **Cost:** Without the project, a `--set` on such a folder needs `hide`, even if Python only imports there. A run that itself took the gap for the truth does so again under its own settings, with the warning that it had.
