# A folder that was run again had another identity

- **Found by:** a model's reading of the project's own records.
- **How it showed:** The repeat lacked `entry /run`. That is probably why a DPDK run had another too, which was not tried again.
- **Cause:** No guest asks about the folders of which each host has its own. The first run pinned them on the way to a file, and the repeat had that file's pin already.
- **Fix:** They are in no identity of a model after 14.
- **Test:** `test_a_run_that_wrote_in_its_own_folders_keeps_its_identity` in `tests/e2e/inputs/test_stored_inputs.py`.
- **Cost:** None.
