# `--set rdma_defaults.NAME` was accepted and did nothing

- **Found by:** an independent test of the fix of `default-parameters-not-recorded`.
- **How it showed:** A sweep of 2 and 200 µs gave two rows with one digest.
- **Cause:** The record was cleared after the variants and `--set` had been applied.
- **Fix:** It is cleared before them, and refused after them.
- **Test:** `tests/e2e/rdma/test_recorded_defaults.py`.
- **Cost:** None.
