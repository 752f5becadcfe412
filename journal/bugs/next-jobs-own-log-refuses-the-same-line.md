# The next job's own log got the same line refused

- **Found by:** a model's attack on the fix of [slurm-job-passes-off-the-old-experiment](slurm-job-passes-off-the-old-experiment.md), which caused it
- **How it showed:** Under `sbatch -o run-%j.log`, with a Python guest, no second job went on: `read the list of files in ..., which has changed since`.
- **Cause:** Python lists its script's folder at any import, and any new name there counted as a changed input.
- **Fix:** An unfinished run goes on without new files in the folder where the job starts, as it would have without the stop. Ignoring all new names would pass off the old run after an input was added. So a file still counts if guests looked for it or used another there with its extension, as does a new folder, a removed name, and any new name elsewhere.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_a_run_goes_on_beside_a_new_log_but_not_beside_a_new_input`
- **Cost:** Nothing says for certain whether a new file is an input. One of a new kind that lies in the job's folder, and that guests would find only by listing, is left out. A job for a complete run is still refused beside a new log, and so is a sweep's.
