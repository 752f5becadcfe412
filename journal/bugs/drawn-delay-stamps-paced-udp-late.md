# With a drawn `tx_delay`, a packet socket stamped paced UDP late

- **Found by:** the review of [an earlier fix](tap-adds-tx-delay-to-paced-packets.md).
- **How it showed:** `tcpdump` on the sender showed the delay's jitter in the gaps of paced datagrams, and not in those of others.
- **Cause:** The tap saw a held packet the least delay before it joined the NIC's queue.
- **Fix:** The socket passes on what it drew for the packet.
- **Test:** `test_a_drawn_tx_delay_comes_after_a_paced_datagrams_stamp` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** Eight bytes for each datagram socket.
