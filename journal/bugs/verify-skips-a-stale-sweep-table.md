# `verify` passed a sweep's tables unread if one row was not `complete`

- **Found by:** a model's test of the operator's tools.
- **How it showed:** after a `resume` of one run, the means were over two seeds of three.
- **Cause:** the check of the tables gave up at such a row, though every run was complete.
- **Fix:** it compares them all the same.
- **Test:** `test_verify_names_a_table_that_a_resume_has_left_behind`.
- **Cost:** none.
