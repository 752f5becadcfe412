# A private file's hash was in the open record

- **Found by:** an independent test of the fixes.
- **How it showed:** in a project of mode 711, another user found it in `committed/run`.
- **Cause:** an entry counted as private only if it had fewer readers than the experiment's folder.
- **Fix:** it is private unless all may read it.
- **Test:** `tests/files/content_hashes_test.cpp`.
- **Cost:** none.
