# Nearly free calls on a counted CPU followed the placement

- **Found by:** a model's fuzzer of racing threads.
- **How it showed:** With a `call_cost` below 1 ns, four placements gave four digests.
- **Cause:** A fruitless call lasts at least 1 ns from its start, which was read before the thread had paid for its instructions. That is the thread's last stop, and may be a horizon.
- **Fix:** Such a call pays first. Dearer calls never use their start, and still pay once for both.
- **Test:** `test_a_lone_thread_whose_calls_are_free` in `tests/e2e/execution/test_any_placement.py`. The drawn threads beside it passed before too.
- **Cost:** A second payment for each such call.

A check that nobody reads the clock while a thread owes was not built. A call into a counted kernel rightly does so, since it pays afterwards.
