# A paused host's `rdma_cm` went on answering

- **Found by:** a model's reading of the code.
- **How it showed:** A disconnection from a host that was paused for 4 ms more took 10 µs.
- **Cause:** The manager ran within the events of the NIC, which goes on.
- **Fix:** Its datagrams wait for a timer, which the pause holds, as it does the manager's repeats. See [the new defaults](../pauses-and-crashes.md#the-defaults-reversed).
- **Test:** `test_the_connection_manager_shares_its_hosts_fate` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
