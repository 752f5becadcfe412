# A sweep dropped a sound run's figures for good if its record was damaged

- **Found by:** a model's test of the fix for `sweep-ignores-a-damaged-input`.
- **How it showed:** the run was `aborted` and `damaged` in turn, for ever.
- **Cause:** that fix listed any damage to `committed/`, also what no `resume` can mend.
- **Fix:** a run without a record, or whose mending has just failed, is named and keeps its figures.
- **Test:** `test_a_run_whose_record_is_beyond_repair_keeps_its_figures`.
- **Cost:** other damage that is beyond repair is tried again at every second start.
