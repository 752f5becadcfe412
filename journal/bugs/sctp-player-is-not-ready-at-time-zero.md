# `sctp` was no reporter yet when a pause began at time zero

- **Found by:** independent tests of the release, by a model.
- **How it showed:** What came in the pause had empty cells in `goodput.csv`.
- **Cause:** usrsctp reads a clock as it starts, which ends the free start-up before `new_bytes.csv` was opened.
- **Fix:** The file is opened first. On a counted CPU, flows that start at time zero still pay for the rest of that start-up.
- **Test:** `tests/e2e/traffic/test_true_times.py`, `test_sctp_is_ready_before_a_pause_at_time_zero`.
- **Cost:** None.
