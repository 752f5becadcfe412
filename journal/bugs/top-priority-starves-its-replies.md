# RDMA data at priority 7 starved its acknowledgements

- **Found by:** a lead of a test of the baselines
- **How it showed:** Three Swift flows, one of them against the others' way, had a mean slowdown of 2.35 for 1.70. DCQCN's had 4.9 for 2.0, with 5,327 drops.
- **Cause:** Acknowledgements, CNPs and queries went at 6, whatever the data had.
- **Fix:** By default they go at the higher of 6 and the data's priority.
- **Test:** `tests/e2e/baselines/test_settings_obeyed.py`, `test_data_at_the_highest_priority_does_not_starve_its_replies`
- **Cost:** None.
