# A fragment that generic XDP dropped was logged as `reassembly`

- **Found by:** a model's reading of the project's own records
- **How it showed:** Both fragments of a filtered datagram had that reason.
- **Cause:** Any fragment that was freed without a reason was taken for reassembly's.
- **Fix:** Only one that has been routed is, in both versions of IP.
- **Test:** `tests/bpf/test_bpf_tools.py`, `test_a_fragment_that_xdp_drops_is_discarded`
- **Cost:** None.
