# An RDMA port's counters survived a crash

- **Found by:** a model's reading of the code.
- **How it showed:** The second life read the packets of the first.
- **Cause:** They lie in the worker, and no command told of a crash.
- **Fix:** A restart resets them by a new command.
- **Test:** `test_an_rdma_port_counts_anew_after_a_crash` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
