# `tcp`'s flows paid for a fault that had ended 4 ms before

- **Found by:** a model that tested the fix [for pauses](tcp-pays-a-handshake-after-a-pause.md). No release had it.
- **How it showed:** Eight flows to one peer took up to 37 µs for 4.8.
- **Cause:** Early handshakes that were lost still counted as unused connections, and only one was replaced.
- **Fix:** They are kept apart, and all that are overdue are closed when a flow to their peer comes near.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_tcp_replaces_the_connections_whose_early_handshakes_were_lost`.
- **Cost:** None.
