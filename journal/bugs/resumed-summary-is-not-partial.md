# A summary that said `running` again kept its closing table

- **Found by:** a reading of the code, by a model
- **How it showed:** From the start of a `resume` to its first summary, `status --json` gave the aborted run's closing table, with `partial: false`.
- **Cause:** `restate_summary` changed only the status and the reason.
- **Fix:** It also withdraws the figures that only an end gives.
- **Test:** `ResultWriterTest.a_summary_that_says_running_again_has_no_closing_table`
- **Cost:** None.
