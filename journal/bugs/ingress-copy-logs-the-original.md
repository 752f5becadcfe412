# The drop of `tc`'s copy for ingress was logged for its original

- **Found by:** the review of [an earlier fix](dropped-copy-logs-the-original.md).
- **How it showed:** A program read all 500 datagrams, and all were `discarded`, since `tc` had dropped their copies.
- **Cause:** A copy keeps its arrival's number, and any drop of that number was the arrival's.
- **Fix:** The kernel's port notes that `tc` has copied a buffer. The copy's drop then counts only once the original has been dropped or stolen.
  Taking the number off the copy was rejected: where the original is stolen, the copy is what a socket gets.
- **Test:** `test_an_arrivals_fate_is_its_own_and_not_that_of_its_copy_for_ingress` in `tests/bpf/test_bpf_under_load.py`.
- **Cost:** A look-up for each drop, in kernels that have `tc`'s hooks. Kernels are built again.
