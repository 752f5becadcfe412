# Inside a host, sockets and RDMA each had the whole `internal_rate`

- **Found by:** a test of hosts with several NICs against the manual, by a model
- **How it showed:** One NIC sent 196 Gb/s where 100 were set.
- **Cause:** The host paced its sockets, the NIC paced RDMA, and neither knew of the other.
- **Fix:** The host tells the NIC of each such packet. The NIC gives its time turns among the connections, and pauses the sockets when they owe more than their largest packet.
  Sending the packets themselves through the NIC would have added two bus delays to a path that has no latency.
- **Test:** `tests/e2e/rdma/test_beside_sockets.py`, `test_sockets_and_rdma_share_the_internal_rate`
- **Cost:** A command for each such packet, on hosts with RDMA. Sockets can be ahead of their share by 64 KiB and four bus delays' bytes.
- **Since then:** [The NIC alone orders and counts](../the-nic-orders-and-counts.md), which `tests/e2e/rdma/test_beside_sockets.py` tests.
