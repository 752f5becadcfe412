# Each finished RDMA flow held a sender's ring, for up to a second

- **Found by:** a comparison of peak memory with 0.3.0
- **How it showed:** 48,000 short flows under `swift` took 780 MB for 186.
- **Cause:** Every connection had selective repeat's largest ring, at both ends. The player kept each receiver for 16 timeouts, which is 1.07 s at a lossless priority.
- **Fix:** A connection's state can grow (`extra_bytes`), and the ring starts at two blocks and doubles as packets need it. Its limit is as before. The run takes 115 MB.
  A flow with its own connection needs no id in its immediate, so that now names an earlier flow which the sender has finished. That flow's receiver leaves after one timeout.
  A shorter stay for all would have brought back [the lost last acknowledgement](rdma-receiver-leaves-before-repeat.md), and leaving at once would log a late repeat as a drop.
- **Test:** `tests/e2e/baselines/test_players.py`, `test_a_short_rdma_flow_has_no_ring_for_a_full_window` and `test_an_rdma_receiver_leaves_once_a_later_flow_tells_of_its_senders_end`
- **Cost:** One more look-up for each hook, not measured. The last flows of each pair of NICs still stay for 16 timeouts.
