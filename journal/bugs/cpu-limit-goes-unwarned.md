# No warning that the CPU limited a host which had idled, or whose interrupts were the limit

- **Found by:** a model's test of the real system.
- **How it showed:** A flow with a slowdown of 5.9 drew the warning if it began at 100 µs, and none at 5 ms. Nor did a Linux receiver without offload.
- **Cause:** Only the sum of a host's work was known, so all its time without flows was taken off as if it had worked then. Interrupts were not metered.
- **Fix:** The host judges each spell of 256 packets by the same rule, with calls or interrupts, and reports that work too. The sum stays for runs of fewer packets and for stored ones.
  The first try left the links to the whole flow's test, and blamed `minimal` at a slowdown of 1.04: over a short flow, latency alone leaves a link under 85%.
- **Test:** `test_a_host_that_idled_before_its_flow_is_blamed_all_the_same` in `tests/e2e/results/test_counters.py`, and `test_a_receiver_whose_interrupts_hold_it_back_is_blamed` in `tests/counted_linux`.
- **Cost:** Four additions and a test at each wake-up, and one record for each such host.
