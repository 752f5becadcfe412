# RDMA and DPDK ignored a program's `priority`

- **Found by:** a model's reading of the code
- **How it showed:** A verbs program with `priority: 3` sent all its writes at priority 0, without a word.
- **Cause:** Only sockets read the setting.
- **Fix:** `program_priority()` serves sockets, queue pairs, address handles, `rdma_cm`'s messages and DPDK's port. A traffic class with only ECN bits no longer hides the service level.
- **Test:** `tests/e2e/switches/test_header_fields.py`, the three tests with `priority` in their names
- **Cost:** A service level of 0 cannot be told from none, so it gives the program's priority. An answer of `rdma_cm` that no connection stands behind goes at 0.
