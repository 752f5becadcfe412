# `status` called a sweep complete that was stopped before its first run

- **Found by:** a model's test of the operator's tools.
- **How it showed:** it said `complete` of a table with no rows.
- **Cause:** all of no runs were complete.
- **Fix:** such a sweep is `aborted`.
- **Test:** `test_one_that_was_killed_before_its_first_run_is_not_complete`.
- **Cost:** none.
