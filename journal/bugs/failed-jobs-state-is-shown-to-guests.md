# A failed Slurm job's state was shown to later runs' guests

- **Found by:** a model's run on a real Slurm
- **How it showed:** Guests listed `out.state`, which changed their digest.
- **Cause:** The scripts left files there without those by which the folder is known.
- **Fix:** The run's script writes nothing there, and the sweep's keeps `head`, empty.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_what_a_failed_job_leaves_is_hidden_from_guests`
- **Cost:** None.
