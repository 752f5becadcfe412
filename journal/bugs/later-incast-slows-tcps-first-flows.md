# `tcp`'s connections for a later incast held up the first flows

- **Found by:** a model that tested the fix [for pauses](tcp-pays-a-handshake-after-a-pause.md). No release had it.
- **How it showed:** An incast at 50 ms made lone flows at 0.1 ms take 278 µs for 5.8.
- **Cause:** Every host opened connections for its next 64 flows at once, as it started.
- **Fix:** The lead grows by one connection at a time, at drawn gaps in which the handshakes of all hosts would take a hundredth of one link. Each flow that comes near earns another, so a lead costs no more handshakes than none does.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_tcps_connections_for_a_later_incast_hold_up_no_flow`.
- **Cost:** In a large or slow network the lead takes milliseconds to grow, and a flow just after an earlier pause can still pay for a handshake.
