# After an edit, the Slurm job gave the old experiment's results

- **Found by:** a model's reading of the script, and then a real Slurm
- **How it showed:** `Complete`, with the figures of the file before the edit.
- **Cause:** The script compared the file's path and the `--set` words, and then resumed. The Kubernetes manifest compared nothing.
- **Fix:** No script can know what a run has read, so `run --or-resume` compares identities, as a sweep does. Both use it.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_a_job_is_refused_after_an_edit_however_its_folder_is_written`
- **Cost:** One more option. A job hashes the run's inputs again, and is refused if a folder that a guest listed has a new file.
