# `XDP_TX` starved the host's own packets

- **Found by:** a model's reading of the code
- **How it showed:** No ping was answered until an overload ended, after 89 ms.
- **Cause:** XDP's bytes counted for the byte queue limit, which is far below XDP's own. So the qdisc stayed stopped.
- **Fix:** The driver counts them apart: see [the other bug of that queue](generic-xdp-tx-never-drops.md). Bytes of AF_XDP's copy mode and of `PACKET_QDISC_BYPASS` still count, since they use the stack's queue on Linux too.
- **Test:** `tests/bpf/test_bpf_under_load.py`, `test_xdp_fills_a_queue_of_its_own_and_the_host_still_sends`
- **Cost:** None.
