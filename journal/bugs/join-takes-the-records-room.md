# Joining old epochs filled a disk on which the records fitted

- **Found by:** a model's reading of the code.
- **How it showed:** 29 MB of a disk of 80 MB were second copies, the worker was left out, and the run aborted.
- **Cause:** a join wrote until the disk was full, and kept what it had finished beside the originals.
- **Fix:** a disk that is short of room gives up the files that are joined too, before any write and after each piece of a join. A piece that would take half of what is left is put off. The files are also given up if a join has failed, as under a quota.
- **Test:** `JoinedFiles.give_the_records_their_room`.
- **Cost:** one `fstatvfs` for each write while something is kept twice. A backup that is being made just then may lack old epochs. A quota that `fstatvfs` does not show is noticed only when a join meets it.
