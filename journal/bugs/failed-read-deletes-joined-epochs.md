# One failed read during a mend deleted 499 sound epochs

- **Found by:** a model's reading of the code, and then failing each read in turn.
- **How it showed:** 2 of 46 reads made `resume` remove a joined file and write nothing in its place.
- **Cause:** an index that could not be read counted as empty.
- **Fix:** a mend no longer rewrites a joined file. The one rewrite that is left reads the file once, whole, and fails if it cannot. An unreadable index gives `Unreadable` for its epochs, and a closed file counts as empty only for `EACCES`.
  The same mistake was in three more places. A record of replacements was removed if one read of it failed, and now only if the history was proven without it. The run's record and a stray manifest were removed before their successors were written, and are now replaced in one step.
  The first version of the fix had it again: it compared a file with its joined copy through a read that fell back on that copy. `FailingCalls` found that.
- **Test:** `FailingCalls`, `JoinedFiles.one_that_cannot_be_read_is_not_taken_for_missing_and_can_be_mended`.
- **Cost:** none.
