# A run that was suspended could write one epoch's rows into the folder that had replaced its own

- **Found by:** the test of [the same bug in sweeps](replaced-sweep-overwrites-the-new-table.md), once in about 25 runs
- **How it showed:** The new folder's tables and hosts' files gained rows of the old run.
- **Cause:** The run checked its folder before each epoch, and then wrote by path.
- **Fix:** `DerivedFiles` holds the folder open, and makes every change relative to that. The summary and `files.csv` still go by path, since their errors and their waits for room are known by it, but each is checked just before its draft is made, and a draft cannot be renamed in another folder.
- **Test:** `nothing_changes_in_a_folder_that_has_taken_the_place_of_its_own`
- **Cost:** None
- **What remains:** A stop in the microseconds between that check and the draft. A `resume` clears the hosts' old files by path, and a crash's report is written so.
