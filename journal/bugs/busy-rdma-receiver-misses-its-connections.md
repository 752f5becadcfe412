# A busy `rdma` receiver made its queue pairs too late

- **Found by:** independent tests of the release, by a model.
- **How it showed:** On a counted CPU with `payload: fresh`, 10 of 724 flows waited 67 ms on a lossless network.
- **Cause:** The player looked only 200 µs ahead, and could be busy for longer.
- **Fix:** It is [ready for many more flows](short-pause-costs-rdma-flows-a-timeout.md), as it is for a pause.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_rdma_flows_to_a_paused_host_under_load_wait_for_no_timeout`, where a pause stands for the work.
- **Cost:** None.
