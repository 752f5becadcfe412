# A restarted server rejected its former life's client

- **Found by:** a model's reading of the code.
- **How it showed:** The client's repeated request was "rejected by the program", though the new one listened.
- **Cause:** The wipe destroyed the connections, and each left a note of its end.
- **Fix:** The notes go too.
- **Test:** `test_the_connection_manager_shares_its_hosts_fate` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
