# `rdma` still beat the ideal at the default MTU

- **Found by:** a model's test of [the fix for other MTUs](rdma-beats-the-ideal.md).
- **How it showed:** a slowdown of 0.995 for two packets on one path at 1 Gb/s.
- **Cause:** that fix left out MTUs with room for at most 104 bytes of headers, to keep the default's ideals. RoCE's headers have 44.
- **Fix:** the exception is gone.
- **Test:** `test_rdma_beats_no_ideal_by_its_short_headers_at_the_default_mtu` in `tests/e2e/traffic/test_true_times.py`.
- **Cost:** with `host.rdma`, the ideals of flows of a few packets fall by up to the time of 76 bytes for each switch.
