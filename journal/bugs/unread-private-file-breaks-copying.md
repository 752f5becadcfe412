# An unread private file made a complete folder fail to copy

- **Found by:** an independent test of the fixes.
- **How it showed:** another user's `cp -r` exited with 1.
- **Cause:** the closed file of hashes stayed, though a complete run pins nothing more.
- **Fix:** it is removed with the reserve.
- **Test:** `test_a_rebuilt_folder_knows_a_private_file_by_its_hash_until_it_is_complete`.
- **Cost:** none. A run that is not complete keeps it.
