# A receiver that spun on an AF_XDP or packet ring was called saturated

- **Found by:** the review of [the fix for DPDK](idle-dpdk-receiver-called-saturated.md).
- **How it showed:** An idle receiver drew the warning that calls or its CPU limited it, for 94 to 100% of the run.
  The note had said AF_XDP on a counted CPU, which is refused. It was AF_XDP on the free one, and a packet socket's ring on a counted one.
- **Cause:** On the free CPU, a proven spin waits for the next event and makes one fruitless call, where a stretch ends only at four. On a counted one nothing tells a spin from work.
- **Fix:** A proven spin's wait is polling. A packet ring that no call has ever watched falls under the rule for a NIC's owner, so `tcpdump` beside a player changes nothing.
- **Test:** `test_a_spin_on_a_ring_is_polling_and_no_work` in `tests/bpf/test_bpf_under_load.py`, and `test_a_loop_that_spins_on_a_ring_between_rare_packets_is_not_saturated` in `tests/e2e/dpdk/test_rings.py`.
- **Cost:** `polling_ns` rises where programs spin on memory. On a counted CPU, a reader that has once polled its ring and then only spins is still blamed.
