# A store in a restartable sequence was seen before its time

- **Found by:** a model's reading of the project's own records.
- **How it showed:** A flag that was set after 54 µs of work was seen after 24 ns.
- **Cause:** No sequence was ever restarted, so no thread could wait in one.
- **Fix:** A thread that has its core to itself waits there as anywhere. If it is then signalled, moved or joined by another, or `membarrier` asks, the sequence is aborted as on Linux.
- **Test:** `test_a_store_in_a_restartable_sequence_is_seen_at_its_time` in `tests/e2e/execution/test_side_by_side.py`. The next loses no count to aborts.
- **Cost:** Each wait reads one more word of its thread.

A thread that shares its core still runs its sequence at once, so its stores can be early by the sequence's length. Sharers act in turn at every access, and would abort each other for ever.
That [is open](sequence-on-a-shared-core-stores-early.md).
