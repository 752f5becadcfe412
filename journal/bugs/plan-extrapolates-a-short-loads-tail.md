# `plan` predicted two hours for a run of half a second

- **Found by:** a model's test of the operator's tools
- **How it showed:** A load was over early in the sample, and a heartbeat went on.
- **Cause:** The sample's first third was always left out as a warm-up. The run's bytes were then divided by the rate of the trickle that remained.
- **Fix:** Epochs are left out only as long as the rest delivers at half the whole sample's rate or more.
- **Test:** `tests/e2e/cluster/test_plan_samples.py`, `test_a_trickle_after_a_short_load_is_not_taken_for_the_load`
- **Cost:** Such a sample includes its warm-up, so it predicts a little too much.
