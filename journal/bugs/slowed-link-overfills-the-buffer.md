# Beside a slowed link a switch held more than its buffer

- **Found by:** a model's reading of the project's own records
- **How it showed:** One queue held 492,660 bytes of a buffer of 400,000, with no drop.
- **Cause:** The headroom was raised for the late pause frame, and the extra came from nowhere.
- **Fix:** It comes from the other ports' unused headroom, and then from the free shared room. A packet is dropped only if the whole buffer is full.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_late_pauses_fill_the_buffer_and_no_more`
- **Cost:** One branch for each lossless packet that leaves.
