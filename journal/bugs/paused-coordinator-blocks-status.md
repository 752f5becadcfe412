# A coordinator that was paused over its last summary blocked `status`

- **Found by:** a test that aimed a pause by `/proc/locks`
- **How it showed:** `status` gave no answer in 8 s.
- **Cause:** It opened the summary, on which the coordinator holds [a lease](complete-undone-off-ext4.md) until it is durable.
- **Fix:** `status` opens it once, without blocking, and otherwise answers from the roster and the ledger. No lease is taken on ext4, whose rename is synchronous, or on tmpfs, so GNU tar can read it there.
- **Test:** `tests/e2e/cluster/test_withheld_summary.py`, `test_on_ext4_the_last_summary_is_open_to_a_reader_that_will_not_wait`
- **Cost:** None.
- **What remains:** Elsewhere, GNU tar cannot open the file in that moment. Without the lease, a power cut on XFS would take back a `complete` that had been seen, so it stays.
  Cloning the new content into the old file was considered and not built: a reader could get parts of both.
