# `fchmod` of a removed file aborted the run

- **Found by:** a model that read the fix and tried to break it on the real program.
- **How it showed:** The host's journal was said to be overwritten. No release had this.
- **Cause:** [The fix for working folders](private-working-folder-comes-out-open.md) also recorded the modes of nodes without a parent, on the wrong guess that the working folder is one. Only removed files are.
- **Fix:** Those are left out again.
- **Test:** `test_the_mode_of_a_removed_file_is_not_taken_for_its_folders`.
- **Cost:** None.
