# With `out/`, the Slurm job ignored another `--set`

- **Found by:** a model's reading of the script, and then a real Slurm
- **How it showed:** It finished the old run, and could not start a new one.
- **Cause:** The state was looked for in `out/.state`.
- **Fix:** Both scripts resolve the path first, and the check no longer depends on the state.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_a_job_is_refused_after_an_edit_however_its_folder_is_written`
- **Cost:** None.
