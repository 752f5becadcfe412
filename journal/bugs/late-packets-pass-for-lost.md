# Late packets passed for lost

- **Found by:** a test of the baselines against arithmetic and the manual
- **How it showed:** With spraying and no drop, `transport` repeated hundreds of packets, and `ndp` failed the run.
- **Cause:** A new flow has seen no reordering, and judged by the round trip of its quickest path.
- **First fix, undone:** A hint gave the time of the shallowest full queue, and no packet was given up that was overtaken by less. It was withheld beside a lossy fault, so a fault that struck nothing
  changed the flows. Always giving it raised the 99th percentile of slowdown from 4.5 to 40, under 0.1% loss and deep buffers.
- **Fix:** There is no hint. `transport`'s 377 repeats in 184,000 packets are its own, with or without a fault. `ndp` goes by a timeout of 1 ms, so it repeats none.
  [Other rules](sprayed-transport-repeats-unlost-packets.md) for `transport` were tried later. [Three more ways](../idle-faults.md) led from an idle fault to a player.
- **Test:** `tests/e2e/baselines/test_idle_faults.py`, and in `test_players.py` `test_ndp_takes_no_packet_for_lost_that_is_sprayed_into_a_longer_queue`
- **Cost:** `ndp` repairs a fault's loss after 1 to 2 ms. In the evaluation's failing link, its last flow takes 1.84 ms for 1.67.
  On Linux it also lost packets in incasts: its answers to trimmed headers filled its socket, and while that send waited, its receive buffer overflowed. The timeout made such a case 14% slower.
  It now keeps what the socket refuses and reads on, so six such cases drop nothing and meet their bounds, where three did not.
