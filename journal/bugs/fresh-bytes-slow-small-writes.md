# Fresh bytes slowed the `rdma` player's small writes

- **Found by:** a comparison with 0.3.0
- **How it showed:** A lone flow in writes of 256 bytes at 800 Gb/s had a slowdown of 6.2 and 109,921 repeats, where reused bytes had 3.8 and none.
- **Cause:** Since [each such connection has its own receives](player-finds-false-wrong-bytes.md), the receiver replaced them with one call each. So it was slower than its sender, and refused messages.
- **Fix:** It replaces them once for each batch of completions: 3.8, with no repeat.
- **Test:** `tests/e2e/baselines/test_players.py`, `test_fresh_bytes_do_not_slow_small_writes`
- **Cost:** None.
