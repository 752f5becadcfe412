# Fragmented datagrams lost and swapped transmit stamps

- **Found by:** comparing transmit and receive stamps over two NICs, by a model
- **How it showed:** Of 500 datagrams, 56 had no stamp, and 270 were stamped after they had arrived.
- **Cause:** A pending stamp knew its packet by its buffer, and a fragmented one had none. So a first fragment took the oldest such stamp, and with `host.rdma` then awaited that one's NIC and priority.
- **Fix:** The stamp learns the first fragment's buffer before that is sent. The fallback is gone.
- **Test:** `tests/netstack/datagram_test.cpp`, `fragmented_ones_that_overtake_each_other_keep_their_own_timestamps`
- **Cost:** None.
