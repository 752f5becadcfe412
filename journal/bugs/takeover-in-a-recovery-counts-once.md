# A takeover before a recovery's first commit was not counted

- **Found by:** a model that killed a resumed coordinator in its replay.
- **How it showed:** The standby's summary had 1 recovery for 2. No result was touched.
- **Cause:** The count reached the standby only in manifests.
- **Fix:** Pacts and beats carry it too. A standby cannot take over without a pact, so it always knows of a `resume`.
- **Test:** `test_a_takeover_counts_the_recovery_that_had_committed_nothing` in `tests/e2e/recovery/test_past_standbys.py`.
- **Cost:** A number more in each. A recovery that begins after the coordinator's last beat still counts as one with the takeover.
