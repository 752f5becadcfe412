# A pause after the run's end moved two thirds of `rdma`'s flows

- **Found by:** independent tests of the release, by a model.
- **How it showed:** 2,221 of 3,304 flows moved, by factors from 0.31 to 2.86.
- **Cause:** `SLOWLIGHT_PAUSE_NS` made the player prepare its queue pairs earlier from time zero on.
- **Fix:** The variable is gone. A receiver is always ready for 4,096 flows beyond those of the next 200 µs, so a pause of any length is covered if no more start in it. With `payload: fresh` it is [as many as fit in 32 MiB](short-pause-costs-rdma-flows-a-timeout.md).
- **What failed:** Weighed, and not built: telling the player when the pauses are. Its preparations would still move flows from before a real pause.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_probes_and_a_later_pause_change_no_flow` and `test_flows_after_a_pause_find_their_connections`.
- **Cost:** Up to 4,096 more queue pairs on a host. A flow beyond those, to a host that stands still, waits for a timeout, where the hint had spared it that.
