# A sweep counted a run that had no machine as running

- **Found by:** a pool in which a machine was killed
- **How it showed:** `2 running on 1 of 1 machines`, with one core.
- **Cause:** A run counted as running from its start to its end, and for `status` while its folder was locked.
- **Fix:** It waits while it has no worker that may work. The progress line, `sweep.csv` and `status` all follow that.
- **Test:** `tests/e2e/sweeps/test_queued_status.py`, and `a_run_counts_as_waiting_while_it_has_no_machine`
- **Cost:** None. A run that is writing its last results still counts as running.
