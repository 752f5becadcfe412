# A private file that was named by an absolute path read as missing, and the run completed

- **Found by:** a model's reading of the project's records.
- **How it showed:** A program used its default of 10 for the file's 64, with only a warning.
- **Cause:** A miss stopped the run only if everyone could read the file, and its name was no secret's.
- **Fix:** Neither counts any more. Only the place does, by the list in the manual of what another machine would not have.
  That first stopped the earlier case `report-reads-through-guests-link`, in which a pack's program looks for its reader's private file. The author's run missed that path, so there the miss is right, and stays.
- **Test:** `test_a_private_file_that_is_not_shown_is_not_taken_for_missing`.
- **Cost:** A program that probes for such a file needs it under `hide`.
