# After a host's pause, `tcp` timed a handshake that its rivals did not

- **Found by:** independent tests of the release, by a model.
- **How it showed:** A flow of 1,000 bytes that started just after a pause took three times as long.
- **Cause:** Connections were opened 1 ms ahead, which fell into the pause.
- **Fix:** As [for `rdma`](idle-pause-moves-rdma-flows.md), by one rule that knows of no pause: connections are open for up to 64 further flows, however far off. They are [opened gradually](later-incast-slows-tcps-first-flows.md). One whose early handshake was lost is replaced 1 ms before its flow.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_flows_after_a_pause_find_their_connections` and `test_tcp_replaces_the_connections_whose_early_handshakes_were_lost`.
- **Cost:** `tcp`'s flows move, since their connections get other ports.
