# Beside `host.rdma`, an own player's tiny flows passed over Linux's loopback

- **Found by:** [the fix for bundled players](linux-inside-flows-pass-beside-rdma.md), which left it.
- **How it showed:** a flow between two NICs of a Linux host counted as done though nothing had timed it, if the player's calls took longer than `internal_rate` does.
- **Cause:** only a time that was too short gave it away.
- **Fix:** the host's RDMA NICs note when they first pass a packet between them. On Linux's stack, a report of such a flow before then fails the run by name.
- **Test:** `test_a_tiny_flow_inside_a_linux_host_is_refused_unless_rdma_carries_it` in `tests/e2e/traffic/test_several_nics.py`.
- **Cost:** a comparison for each packet inside a host. A player that sends some of these flows by verbs, and later tiny ones by sockets, is still not caught: no packet names its flow.
