# An idle DPDK receiver was reported as limited by its CPU

- **Found by:** a run of stock `dpdk-testpmd`.
- **How it showed:** A receiver of one packet in 100 µs was saturated for all 100 ms, with the warning.
- **Cause:** A stretch of work ended only at a sleep or at fruitless calls, and a spin on a ring makes no call.
- **Fix:** Nothing tells such a spin from work: the card learns what was read only 32 descriptors at a time, and a spin of a microsecond is never watched. So the effect is measured in place of the cause.
  Where a program owns the NIC and receives, a stretch counts from its ring's first overflow to its last, if 256 packets were handled between them. One that only sends has nothing to spin on but a full link, and keeps the old rule.
- **Test:** `test_a_receiver_is_saturated_only_while_its_cpu_lets_its_ring_overflow` in `tests/e2e/dpdk/test_testpmd.py`.
- **Cost:** A sender that also receives, and that its CPU holds back, draws no warning. Nor does a receiver that is late but drops nothing.
