# `status` of a backup gave the committed time of an earlier run

- **Found by:** a model, as the control of another case.
- **How it showed:** it showed the end of the first run's last epoch.
- **Cause:** it went back from the highest manifest only as far as the summary's time, and never asked whose chain that was.
- **Fix:** unless a run is under way and the chain meets the summary's very end, it reads the history from the record.
  `test_status_does_not_go_back_to_the_summary_while_the_ledger_is_rebuilt` then failed once: `status` was asked while the test was deleting `committed/` file by file. Without a record it now goes by the highest manifest, as before. That manifest can go first too, so the test moves the folder away in one step.
- **Test:** `test_status_of_a_backup_that_held_a_run_of_shorter_epochs`.
- **Cost:** `status` reads all manifests of a folder that has no coordinator and is ahead of its summary.
