# A sweep whose folder was replaced wrote its results over the new sweep's tables

- **Found by:** a model's test of the operator's tools.
- **How it showed:** a suspended sweep woke, and replaced the three tables of a complete one.
- **Cause:** only its runs held their folders open. The sweep went by its path.
- **Fix:** `SweepFolder` writes and removes through the folder that it has locked, and fails once that is not in place. No run begins then.
- **Test:** `test_one_whose_folder_was_replaced_writes_nothing_there`.
- **Cost:** none.
