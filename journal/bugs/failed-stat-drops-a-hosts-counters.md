# One failed `stat` took a host out of the programs' counters

- **Found by:** a model that failed single calls of a coordinator.
- **How it showed:** the run was complete, with 25 retransmissions for 35.
- **Cause:** any failure of `lstat` was taken for a missing file, in three places.
- **Fix:** only `ENOENT` and `ENOTDIR` are. Another error aborts the run, which can be resumed.
- **Test:** `HostFoldersTest.a_file_that_cannot_be_looked_up_is_not_taken_for_missing`.
- **Cost:** none.
