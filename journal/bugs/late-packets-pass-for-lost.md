# Late packets passed for lost

- **Found by:** a test of the baselines against arithmetic and the manual
- **How it showed:** With spraying and no drop, `transport` repeated hundreds of packets, and `ndp` failed the run.
- **Cause:** A new flow has seen no reordering, and judged by the round trip of its quickest path.
- **Fix:** Where only overflows lose packets, a hint gives the time of the shallowest full queue, and no packet is given up that is overtaken by less. After a real overflow the round trip is about that long anyway.
  With faults that lose packets, or a queue that a higher priority starves for longer, a late packet can still pass for lost.
- **Test:** `tests/e2e/baselines/test_players.py`, `test_a_packet_that_is_sprayed_into_a_longer_queue_is_not_lost`
- **Cost:** Under spraying and deep buffers, a loss in a host's socket is repaired later.
- **What remains is shown by:** `tests/faults/known_bugs/baselines/late-packets-pass-for-lost`
