# A run that needed all its workers aborted when one was killed twice

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** The run tried 2, 1, 2, 1 and 1 workers, with all three back.
- **Cause:** A worker that keeps dropping out rested as long as any other was usable. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** A rest ends when the others cannot hold the run, or fail at it.
- **Test:** `tests/cluster/capacity_test.cpp`; `tests/e2e/cluster/test_tight_machines.py`
- **Cost:** None.
