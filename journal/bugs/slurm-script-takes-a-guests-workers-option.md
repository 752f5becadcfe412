# Both Slurm scripts took a guest's `--workers` for their own

- **Found by:** a model's attack on the fix of [slurm-scripts-refuse-workers](slurm-scripts-refuse-workers.md), which caused it
- **How it showed:** With `--set 'programs.0.run=[gunicorn, --workers=4]'` the job ended with `--listen needs --workers N`.
- **Cause:** The scripts searched the whole line as one text.
- **Fix:** They compare each word.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_a_guest_s_workers_option_is_not_the_line_s`
- **Cost:** None.
