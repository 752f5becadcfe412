# A run that failed its audit was drawn in silence

- **Found by:** cutting a `flows.csv` short, by a model
- **How it showed:** `report --figures` exited with 0, and its files were of the rows that were left.
- **Cause:** A run counted as damaged only if reading it failed.
- **Fix:** `report` and `sweep` name a complete run whose tables fail their audit, leave it out and exit with 1. If no other is left it is drawn, since its page shows the audit. A fault of `committed/` alone does not count: the figures do not rest on it.
- **Test:** `tests/e2e/reports/test_joined_sweeps.py`, `test_a_run_that_fails_its_audit_is_named_and_not_compared`. `test_a_warning_or_a_broken_promise_of_any_run_is_shown_at_the_top` took status 0 for a damaged run, against the manual, and now demands 1. It showed that a first try lost such a run's warnings.
- **Cost:** Both commands exit with 1 where they had 0.
