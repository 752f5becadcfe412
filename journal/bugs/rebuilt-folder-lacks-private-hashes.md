# A rebuilt folder lacked the hashes of private files

- **Found by:** an independent test of the fixes.
- **How it showed:** after `cp -al` of the project, a rebuilt run aborted on an unchanged file of mode 600.
- **Cause:** no pin names their closed file, so neither workers nor a standby got it.
- **Fix:** it travels in the workers' record, as private texts do, and is among the files that a standby copies. As a blob it would have been closed to another user's `verify`.
- **Test:** `test_a_rebuilt_folder_knows_a_private_file_by_its_hash_until_it_is_complete`, `test_so_does_a_standby`.
- **Cost:** 16 bytes on each worker for each private file.
