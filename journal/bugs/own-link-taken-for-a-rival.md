# On NFS a file that had been placed could be taken for a rival's

- **Found by:** a reading of the code, by a model
- **How it showed:** Only in a unit test, which makes the link beforehand. There was no NFS to try it on.
- **Cause:** NFS repeats a `link` whose answer was lost, and the repeat says `EEXIST`.
- **Fix:** If both names are one file, the rename has succeeded.
- **Test:** `LocalDisk.a_rename_that_finds_its_own_link_has_succeeded`
- **Cost:** Two `stat` calls where a name is taken.
