# A refused `resume` hung for ever after it had stored over 500 epochs

- **Found by:** a model's reading of the code.
- **How it showed:** it printed nothing more, ignored signals and kept the lock.
- **Cause:** `FolderMark::restore` held its mutex while it removed a joined epoch, which wrote a file, which took the mutex again.
- **Fix:** it works on the plain folder, and never meets an epoch: see [refused-resume-deletes-joined-epochs](refused-resume-deletes-joined-epochs.md).
- **Test:** `test_a_refused_resume_keeps_the_folder_that_it_has_rebuilt`.
- **Cost:** none.
