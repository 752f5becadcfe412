# `XDP_TX` in the generic mode queued without end

- **Found by:** a model's reading of the code
- **How it showed:** All 20,000 datagrams came back over an overloaded link, after up to 20 ms.
- **Cause:** The limit was in a wrapper of `generic_xdp_tx`, which the linker does not put in front of calls from that function's own file.
- **Fix:** The limit is in the driver, which every frame passes. A frame is XDP's if neither the stack nor a socket announced it.
- **Test:** `tests/bpf/test_bpf_under_load.py`, `test_xdp_fills_a_queue_of_its_own_and_the_host_still_sends`
- **Cost:** None.
