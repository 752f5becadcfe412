# After a bad sector in a joined file, a mended folder never verified

- **Found by:** a model's test with a disk fault.
- **How it showed:** `verify` and `report` ended with `Input/output error`, though `committed/` had every epoch.
- **Cause:** `verify` read each joined file whole, and a read error ended it.
- **Fix:** it reads the index and each epoch apart, and takes any copy that is sound.
- **Test:** `test_a_joined_file_that_cannot_be_read_is_done_without`.
- **Cost:** the unreadable file stays, since nothing can tell what else it holds.
