# A Slurm job that added seeds to a running sweep never ran them

- **Found by:** a model's reading of the script, and then a real Slurm
- **How it showed:** It ended with 0 when the first job did.
- **Cause:** It took any job's success for its own.
- **Fix:** Each job runs its own line when its turn comes.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_a_job_that_waits_for_its_turn_then_runs_its_own_line`
- **Cost:** The jobs of an array end one after the other, each after checking the sweep.
