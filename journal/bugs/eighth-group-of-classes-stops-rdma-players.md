# The eighth group of classes stopped the `rdma` players

- **Found by:** a model's test of [the fix for unlike priorities](rdma-between-two-priorities-never-finishes.md), before any release had it
- **How it showed:** Eight jobs beside a background aborted with "another player on this host has that number".
- **Cause:** Groups were taken modulo 8, the number of priorities that they replaced.
- **Fix:** A group's bits fill the host's number in a queue pair's from the top, so hosts times groups may reach 262,144. A clash beyond that fails the run by name.
- **Test:** `tests/e2e/switches/test_header_fields.py`, `test_a_host_may_have_many_rdma_players`
- **Cost:** None.
