# A stopped `resume` of a complete run changed its `wall_s` for good

- **Found by:** a test of the bound on how long a `resume` writes tables after a signal, which caused it.
- **How it showed:** The signal left the summary `aborted`, and after the next `resume` 19.24 s had become 21.08 s. `cpu_s` moved too.
- **Cause:** The final times were kept only from a summary that said `complete`.
- **Fix:** If the history is complete, they are kept from any summary whose `wall_s` reaches past the last commit's. A stopped `resume` still cuts the tables and gives its own `reason`, as the manual says, until the next one.
- **Test:** `test_a_resumed_run_stops_before_it_has_written_all_old_epochs_again` in `tests/e2e/cluster/test_stops.py`.
- **Cost:** None.
