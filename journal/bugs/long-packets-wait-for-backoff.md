# For an ordinary user, a loss of long packets still waited for TCP's back-off

- **Found by:** a fault test without capabilities
- **How it showed:** A loss of 7 s counted as a failure.
- **Cause:** Newer kernels refuse such users the [filter](large-packets-lost-under-timeout.md) by which the accepting end gets a new leg.
- **Fix:** That end then limits its kernel's wait to a second, by `TCP_RTO_MAX_MS`, for as long as it resends. The limit is not set for good, since Linux gives up after 15 unanswered probes, however close they are.
- **Test:** `tests/faults/test_short_cuts.py`, `test_losing_only_long_packets_is_ridden_out[plain]`
- **Cost:** One packet a second during such a loss.

That left kernels before 6.15, and packets that the accepting end's own firewall drops, which count as probes. There the leg now turns deaf by `IP_MINTTL`, which any user may set, so the dialer makes a new one.
Unlike the filter it also drops a reset and the answer to a try that got through, so it comes last, and can cost 2.5 s. The test is `test_so_is_such_a_loss_in_the_own_firewall_of_an_ordinary_user`. The same loss at the coordinator was ridden out before too. No kernel before 6.15 was at hand.
