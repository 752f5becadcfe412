# The summary's count of an RDMA poller's calls followed where epochs end

- **Found by:** the record check, which compares every key of the summary with an undisturbed run's.
- **How it showed:** A host's `calls` under `polling` was 3,416 in one run and 14,588 in another, with one digest.
- **Cause:** The figure counts the calls that were really made, and any happening ends a proof that a loop can be skipped. On several cores, a thread that paid for a call across a horizon ended its turn, and that counted as one.
- **Fix:** It counts only if another thread runs meanwhile. Events count by themselves.
- **Test:** `test_an_rdma_poller_makes_the_same_calls_everywhere` in `tests/e2e/execution/test_any_placement.py`. Every comparison in that file includes `polling`.
- **Cost:** None.
