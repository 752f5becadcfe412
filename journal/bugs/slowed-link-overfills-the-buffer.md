# Beside a slowed link a switch held more than its buffer

- **Found by:** a model's reading of the project's own records
- **How it showed:** One queue held 492,660 bytes of a buffer of 400,000, with no drop.
- **Cause:** The headroom was raised for the late pause frame, and the extra came from nowhere.
- **Fix:** It comes from the free shared room, and a packet is dropped only when that is gone. [A first try](slowed-link-takes-healthy-links-headroom.md) lent the other links' headroom too.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_late_pauses_fill_the_buffer...`
- **Cost:** Such a switch can drop lossless packets of the slowed link.
