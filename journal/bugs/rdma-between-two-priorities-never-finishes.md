# An `rdma` flow between two priorities never finished

- **Found by:** a model's table of each setting beside each feature
- **How it showed:** With `priority: 1` on one sender, its flow had an infinite slowdown in a complete run.
- **Cause:** The two ends agree on keys and queue pairs without a message, and each derived them from its own priority, which also kept a host's players apart.
- **Fix:** They derive them from the group of the flow's class, which both know from `SLOWLIGHT_CLASS_GROUPS`. A write that the peer refuses, as under unlike `--message` or `--payload`, now fails the run by name.
- **Test:** `tests/e2e/switches/test_header_fields.py`, `test_rdma_players_...`
- **Cost:** Shared connections of a priority above 0 have other numbers, and so other paths. With lists that are not `{flows}`, both ends still need one priority, or the first write fails the run.
