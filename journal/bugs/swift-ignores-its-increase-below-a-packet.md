# Below one packet, Swift added more than its `additive_increase`

- **Found by:** a lead of a test of the baselines
- **How it showed:** With 0.1, an acknowledgement added up to a whole packet, where htsim's adds 0.1.
- **Cause:** The increase was divided by a window below one too, and then held to one packet.
- **Fix:** A given increase is divided only by a window above one, and is not held. The default gives what it gave.
- **Test:** `tests/e2e/baselines/test_settings_obeyed.py`, `test_swift_adds_what_it_is_told_to_a_window_below_a_packet`
- **Cost:** None.
