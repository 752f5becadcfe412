# The idle time between two bursts counted as a DPDK receiver's `saturated_ns`

- **Found by:** a test of [an earlier fix](idle-dpdk-receiver-called-saturated.md), with stock `dpdk-testpmd`.
- **How it showed:** Two short bursts, 20 ms apart, gave 21 ms. One alone gave 34 µs.
- **Cause:** All the time from a stretch's first overflow to its last counted, and a spinning program's stretch never ends.
- **Fix:** A spell of overflow ends when an arrival finds a ring that had overflowed half empty. The spells are added up, each if 256 packets were handled in it. That holds for the card and for packet rings.
- **Test:** `test_a_receiver_is_not_saturated_between_two_bursts` in `tests/e2e/dpdk/test_testpmd.py`.
- **Cost:** A receiver that frees over half of its ring at a time is not called saturated.
