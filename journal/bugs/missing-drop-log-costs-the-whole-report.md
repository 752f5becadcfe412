# One run without its drop log cost the report of all

- **Found by:** a model's test of the operator's tools.
- **How it showed:** `report` wrote no page.
- **Cause:** only the project's own errors marked a run as broken, and this one was the library's.
- **Fix:** any error of the file system does.
- **Test:** `test_a_run_without_its_drop_log_leaves_the_report_of_the_others`.
- **Cost:** none.
