# A copy of NSCC kept one path's ideal

- **Found by:** a check of what an earlier fix had left
- **How it showed:** Six flows that an unchanged copy of `nscc.c` spread over four uplinks had a slowdown of 1.5 for 5.7.
- **Cause:** Unless the experiment gave `paths`, the ideal went by the transport's name.
- **Fix:** It goes by the [recorded default](default-parameters-not-recorded.md), the greatest of any NIC. Earlier folders have no such record, and keep their tables.
  Asking the transport when the tables are made would run a stored folder's code, which may be a stranger's. Putting the default among the `parameters` would bind all NICs to one, and change the run's identity.
- **Cost:** Sockets' flows beside such a transport get the ideal of all paths too, as they do beside `nscc`.
- **Since model 11:** A network gives a flow [one ideal](../ideal-times.md#one-ideal-for-a-network), which replaces this fix and leaves nothing open. `tests/e2e/results/test_ideal_times.py` has the tests.
