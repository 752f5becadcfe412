# A copy's drop on the way out was logged for its original

- **Found by:** a model's reading of the code
- **How it showed:** 2,017 datagrams that a program had read were `discarded`, and goodput was 10% short.
- **Cause:** A buffer kept its arrival's number until the driver chose its queue, and `tc`'s egress hook runs before that.
- **Fix:** It loses the number as it is handed to a NIC. A copy for another device or for `BPF_F_INGRESS` still keeps it, since it may be the one that a socket gets.
- **Test:** `tests/bpf/test_bpf_under_load.py`, `test_a_copy_that_is_dropped_on_its_way_out...`
- **Cost:** None.
