# `verify` did not miss the manifests' second copies

- **Found by:** a model that damaged each file of a folder in turn.
- **How it showed:** with `committed/spare-manifests` cut short or removed, `verify` said just what it had said before.
- **Cause:** it never read that file.
- **Fix:** it says how many epochs lack a copy there. That is no broken promise: the file is never synced, and a standby's folder has none.
- **Test:** `test_verify_tells_of_second_copies_that_are_lost`
- **Cost:** one more file is read. Nothing writes the lost copies again.
