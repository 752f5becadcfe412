# An address handle's flow label was ignored

- **Found by:** a model's reading of the code
- **How it showed:** RDMA datagrams through 64 handles had one source port, and took one uplink.
- **Cause:** A handle kept only its address and TOS.
- **Fix:** It keeps the port that its label gives, and each request carries that to the NIC. The `hop_limit` is still not read, and rightly: Linux's `ib_resolve_unicast_gid_dmac` replaces it with the route's.
- **Test:** `tests/e2e/switches/test_header_fields.py`, `test_an_address_handles_label...`
- **Cost:** A request to the NIC is 8 bytes longer.
