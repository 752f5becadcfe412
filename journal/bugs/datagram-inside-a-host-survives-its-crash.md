# A datagram between a host's own NICs survived its crash

- **Found by:** a model's test of [an earlier fix](crash-aborts-a-host-with-several-nics.md), which had left it.
- **How it showed:** With `host.rdma` the second life read 60 kB of the first. With or without, its own first datagram waited 281 µs behind that one.
- **Cause:** A crash emptied the sockets' queues, but not the list of packets that await their turns in the RDMA NIC. And the way inside stayed busy until the lost packet's end.
- **Fix:** The host discards those packets at the crash, and ignores as many answers. The NIC gives those at once, and the way is free.
- **Test:** `test_a_second_life_neither_reads_nor_awaits_what_the_first_sent_between_its_nics` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** One command for each NIC at a crash.
