# Beside `host.rdma`, flows inside a Linux host were not refused

- **Found by:** a model that followed the manual.
- **How it showed:** `tcp` played them over `lo` in no time, and the run failed and blamed its clock.
- **Cause:** The refusal took `host.rdma` to mean that the flows are played over RDMA.
- **Fix:** It is made after the programs are read, and holds for each bundled player but `rdma` that gets such a flow. What an own player uses cannot be known before it runs. If it is quicker than `internal_rate`, the failure now names this cause.
- **Test:** `test_impossible_flows_are_refused` in `tests/e2e/traffic/test_several_nics.py`.
- **Cost:** None. It left [an own player's tiny flows](tiny-flows-inside-a-linux-host-pass.md).
