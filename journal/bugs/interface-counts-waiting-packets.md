# An interface counts packets that still wait in the RDMA NIC

- **Found by:** a check of what an earlier fix had left
- **How it showed:** `tx_packets` counted datagrams that still waited behind more urgent RDMA.
- **Cause:** The host counts a packet when it hands it over.
- **Fix:** At first none. A trial asked the NIC for a transmit stamp of every packet, and counted the answers. The case then passed, and 2 GB of TCP beside RDMA kept its digest, at 8 and 21% more wall time in two runs on a busy machine.
  It was not finished. By its code, it forgets packets sent before the host's first use of verbs, misses the bytes of those that a program stamps itself, and leaves the Linux stack's own count alone.
  Each packet also wakes the host, which was not tested with programs that poll, with the run's end or with checkpoints. Subtracting the unanswered packets from the old count is the next thing to try.
- **Cost:** None
- **Since then:** [The NIC alone orders and counts](../the-nic-orders-and-counts.md), which `tests/e2e/rdma/test_beside_sockets.py` tests.
