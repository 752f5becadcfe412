# Collectives in which nothing waits were taken for a burst

- **Found by:** running `verify` on small collectives, by a model
- **How it showed:** Two all-gathers of two hosts, which started apart, had a burst's loads, and `verify` called the run broken.
- **Cause:** The run asked whether its kinds of traffic can wait. The manual and `verify` ask whether a flow does.
- **Fix:** The run goes through its flows up to the first that waits. Earlier models' tables are rebuilt by their own rule.
- **Test:** `tests/e2e/results/test_verify_jobs.py`, `test_collectives_that_start_apart_and_wait_for_nothing_are_a_load`
- **Cost:** Such runs' loads change. `verify` still objects to the loads that earlier releases gave them.
