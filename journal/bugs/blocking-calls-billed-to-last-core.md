# A call that had blocked did its work on the last core

- **Found by:** a model's test of the release.
- **How it showed:** Receivers showed under 100 µs of CPU time for copies of 2,700 µs, and four streams took twice as long.
- **Cause:** A blocked call's task went on within the interrupt that woke it.
- **Fix:** Before it copies, the task waits until its own thread acts and has paid for the last part. Only sending the bill to that thread was rejected: data would move faster than the core could copy it. Four streams now end after 11,173 µs, and after 11,148 with `poll`.
- **Test:** `test_a_call_that_has_blocked_is_paid_for_by_its_own_thread` in `tests/counted_linux/test_counted_linux.py`.
- **Cost:** One more switch of tasks for each waking.

## The rest

- **How it showed:** What a task executed between waking and its first copy was still the interrupt's, so a `recv` that discarded 40 MB cost its thread 1 µs.
- **Fix:** In the counted kernel and its modules, a call's task waits for its thread whenever it leaves `schedule`.
- **Test:** `test_so_is_one_that_copies_nothing`, in the same file.
- **Cost:** One more switch of tasks for a waking that copies nothing.
