# A slowed link took the headroom of sound ones

- **Found by:** a model's reading of [the fix for the overfilled buffer](slowed-link-overfills-the-buffer.md), before any release had it
- **How it showed:** Lossless flows between other hosts lost packets, and took 67 ms for 8 µs.
- **Cause:** To drop only when the buffer was full to the last byte, all links' headroom had been pooled.
- **Fix:** Each link's headroom is its own again. What overflows after a late pause takes only free shared room.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_late_pauses_fill_the_buffer...`
- **Cost:** None.
