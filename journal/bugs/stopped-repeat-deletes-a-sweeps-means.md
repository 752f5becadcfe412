# A complete sweep lost its means and report if its command was given again and stopped

- **Found by:** a model's reading of the code.
- **How it showed:** both files were gone, and `status` said `complete`.
- **Cause:** they were removed at every start.
- **Fix:** they are removed only when the table changes.
- **Test:** `test_a_complete_one_keeps_its_means_while_its_runs_are_read_again`.
- **Cost:** none.
