# `resume` turned a reused backup into the earlier run that it once held

- **Found by:** a model's test of the fix for `backup-shows-an-earlier-runs-epochs`.
- **How it showed:** with `committed/run` damaged, it fetched the earlier run's record, and overwrote the later run's results.
- **Cause:** the first sound copy of manifest 0 named the run, and a left-over file of its own now came first.
- **Fix:** if the copies name several runs, the results' identity decides among those, as for a lost `committed/`.
- **Test:** `test_such_a_backup_gets_the_later_runs_record_back`.
- **Cost:** none.
