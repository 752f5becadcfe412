# A thread that watched the clock crashed the runtime

- **Found by:** a model's run of Python's `test_threading` as a guest.
- **How it showed:** On a counted CPU the run aborted, and blamed a stray write of the program.
- **Cause:** A scaled time of 0 is steady, and so has no curve. The proof asked for that curve's value all the same, and read a node that nobody had written. It held the bytes of an old datagram.
- **Fix:** It no longer asks, a check guards the nodes, and all of a proof's members are initialized. With `SLOWLIGHT_TEST_WITHOUT=stale_bytes`, a host poisons the memory that it frees, and the comparisons of placements use that.
- **Test:** `test_a_scaled_time_of_zero_is_no_curve` in `tests/e2e/execution/test_any_placement.py`.
- **Cost:** None.
