# A stopped run's identity counted files that no committed epoch read

- **Found by:** stopping a program that opens file after file
- **How it showed:** 1 to 18 files too many.
- **Cause:** A manifest takes all new pins, while the workers are in the next epoch.
- **Fix:** An unfinished run's identity goes by the times of the questions, as a failed one's does. A sweep that goes on still checks every pin.
- **Test:** `tests/e2e/inputs/test_commands_on_stored_runs.py`, `test_a_stopped_runs_identity_has_what_was_read_by_its_end`
- **Cost:** None. Folders of model 7 and before keep their identities.
