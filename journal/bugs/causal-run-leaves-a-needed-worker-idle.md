# Under causal sync a run aborted on three workers, since it used only two

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** Two workers could not hold a pod each, while the third sat out.
- **Cause:** Whole pods were preferred whatever the limits. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** If the preferred placement does not fit, the fastest that does is taken, down to single hosts, with shares capped by each machine's limits.
- **Test:** `tests/e2e/cluster/test_tight_machines.py`, `test_causal_sync_cuts_a_pod_that_no_worker_can_hold`
- **Cost:** Such a run has a narrower stride.
