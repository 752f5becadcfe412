# ECMP ignored a packet's source address

- **Found by:** a model's reading of the code
- **How it showed:** The 256 flows of `dpdk-testpmd --txonly-multi-flow` all took one uplink.
- **Cause:** The hash took the number of the sending NIC for the source.
- **Fix:** A packet whose source is not its NIC's IPv4 address is hashed from its header alone, by `flow_of_header`. So one header takes one path, whichever host sends it. A departure has no room for an address, so such a packet carries its finished hash in place of its ports. To mix the address into the ports, as was done with the flow label, would have left the sender in the hash.
- **Test:** `tests/e2e/switches/test_header_fields.py`, `test_ecmp_goes_by_each_field...` and `test_a_dpdk_generators_flows...`
- **Cost:** None: one comparison replaces another. Packets that bear their NIC's own address keep their paths. A trimmed header that a switch returns still goes by its NICs and ports.
