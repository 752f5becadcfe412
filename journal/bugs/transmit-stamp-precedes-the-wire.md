# On a host with RDMA, a socket's transmit timestamp came before the packet left

- **Found by:** a test of hosts with several NICs against the manual, by a model
- **How it showed:** A one-way delay of 4,014 ns read as 1.1 to 1.5 ms behind more urgent RDMA, and as 4,514 ns on an idle NIC.
- **Cause:** The stamp was taken when the host handed the packet to the RDMA NIC, where it waits again.
- **Fix:** The host marks such a packet by a command, and the NIC answers with the time of its first bit. The interface's count of packets is still taken at the handover.
- **Test:** `tests/e2e/rdma/test_beside_sockets.py`, `test_a_transmit_stamp_has_the_time_at_which_the_packet_leaves_the_nic`. The first script for this bug waited for each stamp, and so relied on early ones:
  with right ones its run ended before it printed. With a second, late flow it shows 4,014 ns five times.
- **Cost:** A stamp can be read a bus delay after its time, and wakes the host.
- **Since then:** [The NIC alone orders and counts](../the-nic-orders-and-counts.md), which `tests/e2e/rdma/test_beside_sockets.py` tests.
