# `rx_delay` hid that a player read late

- **Found by:** a model's test of [the fix for late readers](late-readers-load-is-off.md).
- **How it showed:** a carried load that was 7% to 18% low, with `late_bytes` of 0.
- **Cause:** a datagram was taken to have come when it reached its socket. The period goes by its last bit on the link.
- **Fix:** the delay is taken off, as for a hardware stamp.
- **Test:** `test_a_player_that_reads_late_gives_no_loads` in `tests/e2e/results/test_fates.py`.
- **Cost:** a UDP player's `carried_load` may be null unless the period is about a hundred times `rx_delay`.
