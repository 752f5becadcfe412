# Replies were offered before they could begin

- **Found by:** reading, and then a run on paths longer than `duration`
- **How it showed:** An `offered_load` of 20%, where only the requests, 0.2%, could begin within the period.
- **Cause:** Only the flows of jobs were offered at their earliest time.
- **Fix:** All flows are. It had been put off since `verify` seemed to lack that time under `completion: sender`. But `request_reply` is refused there, so the time is always the request's `start_ns` and `ideal_ns`.
- **Test:** `tests/e2e/results/test_loads.py`, `test_a_reply_is_offered_once_its_request_could_have_come`
- **Cost:** `verify` reads the `flows.csv` of a run with replies on one thread.
