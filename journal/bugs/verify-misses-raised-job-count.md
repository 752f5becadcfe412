# `verify` accepted any raised count of a cut job's flows

- **Found by:** changing a summary, by a model
- **How it showed:** With 999 flows in place of 2, `verify` exited with 0.
- **Cause:** A file's flows after `stop` are in no table, and `verify` cannot decode the recorded experiment.
- **Fix:** Its callers count each job's flows in that record, and the summary is held to those counts. A job that the experiment lacks is refused too.
- **Test:** `tests/e2e/results/test_verify_jobs.py`, `test_the_flows_of_a_job_after_the_stop_are_counted`
- **Cost:** `verify` holds the flow file in memory for a moment.
