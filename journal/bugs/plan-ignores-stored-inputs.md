# `plan` ignored a folder's stored inputs

- **Found by:** changing a flow file after its run
- **How it showed:** A plan of 2,000 ms for a run of 2 ms.
- **Cause:** `plan` had its own way to load an experiment.
- **Fix:** It loads as `run` does, and its samples get the stored files.
- **Test:** `tests/e2e/inputs/test_commands_on_stored_runs.py`, `test_plan_goes_by_them`
- **Cost:** None.
