# `ndp` waited a millisecond for what its own host had dropped

- **Found by:** a model's reading of the project's own records.
- **How it showed:** An incast of 16 at 800 Gb/s took 1,854 µs, where the release before took 1,262.
- **Cause:** Trimmed headers overflowed the receiver's socket, and since [an earlier fix](late-packets-pass-for-lost.md) every silent loss waited for the timeout.
- **Fix:** The receiver reads its socket's count of drops, by `SO_RXQ_OVFL`. For one timeout after that has risen its acknowledgements say so, and the senders then take what was overtaken for lost. The incast takes 1,262 µs again.
  A larger socket buffer would have overridden `host.socket_buffer`. A fault's loss still waits for the timeout, as in the paper.
- **Test:** `test_ndp_waits_no_timeout_for_what_its_own_socket_has_dropped` in `tests/e2e/baselines/test_players.py`.
- **Cost:** In that millisecond a packet that is only late may be repeated.
