# Work before a host's flows was blamed for them

- **Found by:** a model's test of [the fix for missing warnings](cpu-limit-goes-unwarned.md), which caused it.
- **How it showed:** Pings that end 188 ms before the only flows drew the warning that the CPU limited those.
- **Cause:** The time under pressure was summed over the whole run, and divided by the time with flows.
- **Fix:** The host also records when it was pressed or saturated, as two periods on either side of the longest gap. No more counts than those share with the time from its first flow to its last.
- **Not taken:** A record of each spell is exact, but grows with the run.
- **Test:** `test_work_before_or_after_the_flows_is_not_blamed_for_them` in `tests/e2e/results/test_counters.py`.
- **Cost:** A record of 40 bytes for each such host. Work between a host's flows still counts, and so may work on both sides of them if a longer gap lies elsewhere.
