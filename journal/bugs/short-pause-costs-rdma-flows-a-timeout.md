# A pause of 1 ms cost `rdma`'s flows 67 ms

- **Found by:** a model that tested the fix [for later pauses](idle-pause-moves-rdma-flows.md). No release had it.
- **How it showed:** With `payload: fresh` at a load of 0.2, the mean time rose from 56 µs to 2.1 ms.
- **Cause:** Each ready receiver held a ring of megabytes, so only four were.
- **Fix:** A flow's ring is no larger than the flow needs, and a host is ready for as many flows as fit in 32 MiB, at 8 KiB or more each.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_rdma_flows_to_a_paused_host_under_load_wait_for_no_timeout`.
- **Cost:** That much more memory for each host with fresh bytes. A pause in which more arrives still costs timeouts.
