# Acknowledgements stayed on a dead path

- **Found by:** a model's reading of the code, and a comparison of the two stacks
- **How it showed:** 14 of 64 transfers over IPv6 never finished, where all did on Linux's stack.
- **Cause:** Only a timeout drew a new flow label, and a receiver has none.
- **Fix:** As in `tcp_rcv_spurious_retrans`, a repeat that comes under a new label draws one, unless the receiver is in a timeout itself. Resets and TIME-WAIT's answers now bear labels too. Linux draws none for window probes or keep-alives, so the model does not.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_acknowledgements_leave_a_dead_path`
- **Cost:** A comparison for each segment of data.
