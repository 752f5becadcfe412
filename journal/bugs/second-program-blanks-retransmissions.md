# A second program blanked `retransmissions`

- **Found by:** running the bundled examples.
- **How it showed:** With `tcp` beside a UDP player, that and `out_of_order` were null.
- **Cause:** Every program of a host that had sent a datagram owed a row, also one that could send none.
- **Fix:** A program that opens a socket other than TCP's, ICMP's, Unix's or netlink's, or DPDK's card, leaves `uncounted.by.N` in its host's folder. Only those owe a row. A folder without such marks goes by the old rule.
- **Test:** `test_only_the_programs_that_could_send_datagrams_owe_their_counters` in `tests/e2e/results/test_counters.py`. The older test there expected null beside `true`, and now has that program send a datagram.
- **Cost:** Hosts with several programs get those empty files, and other digests. A program that opens a UDP socket only for an `ioctl` still owes a row.
