# A refused `resume` deleted the last copy of a run

- **Found by:** a model's reading of the code.
- **How it showed:** a lost folder was rebuilt, its workers were drained with status 0, and the next ones had full disks. The refusal removed the record, all 400 epochs and the stored files.
- **Cause:** the workers were let go once the folder was whole, and the folder was safe from `FolderMark` only once the run had started.
- **Fix:** see [refused-resume-deletes-joined-epochs](refused-resume-deletes-joined-epochs.md). Stored files that came from a worker stay too, as does a deposited checkpoint.
- **Test:** `test_a_refused_resume_keeps_the_folder_that_it_has_rebuilt`, `FailingCalls.a_refused_resume_keeps_all_that_the_folder_had_or_has_taken`.
- **Cost:** a refused or interrupted rebuild leaves a folder.
