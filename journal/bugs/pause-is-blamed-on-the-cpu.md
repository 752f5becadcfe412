# A paused DPDK receiver was said to be limited by its CPU

- **Found by:** a model's reading of the project's own records.
- **How it showed:** A pause of 2 ms overflowed the ring, and the run advised lower costs.
- **Cause:** The ring is still full when the pause ends. That one overflow made all the spinning after it count. A first attempt only excused the overflows within the pause, and changed nothing.
- **Fix:** See [the idle receiver's page](idle-dpdk-receiver-called-saturated.md). The overflow ends with the first refill, long before 256 packets have been handled.
- **Test:** `test_a_receiver_is_saturated_only_while_its_cpu_lets_its_ring_overflow` in `tests/e2e/dpdk/test_testpmd.py`.
- **Cost:** None.
