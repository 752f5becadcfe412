# A run that needed all its workers aborted when two were away in turn

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** The last to return got all the hosts alone.
- **Cause:** A worker that failed among two still counted as having failed among three. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** Only its last failure counts. One that was left out while the run was short-handed is awaited too, if it restarts.
- **Test:** `tests/cluster/capacity_test.cpp`; `tests/e2e/cluster/test_tight_machines.py`
- **Cost:** None.
