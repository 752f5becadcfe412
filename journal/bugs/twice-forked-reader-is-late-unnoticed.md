# A late TCP player's orphaned grandchild goes unnoticed

- **Found by:** a model's reading of [the fix for a child that reads](forked-reader-is-late-unnoticed.md), which left it. A script confirmed it.
- **How it shows:** a `carried_load` that is 16% low, and not null.
- **Cause:** the streams belong to the process that listens. If that lives, and the one between it and the reporter has ended, nothing links the two.
- **Fix:** none was built. A reporter that is an orphan could take every process for a possible ancestor.
- **Test:** its script, which is expected to fail.
