# A bound SCTP socket left by another NIC

- **Found by:** a model's test of hosts with several NICs against the manual
- **How it showed:** Under `planes`, a socket that was bound to `eth1` connected to a peer's `eth0`, and its packets left by `eth0`, with that NIC's address.
- **Cause:** If no bound address has a route, Linux's SCTP looks again with no source address, and the rules by source did not cover that.
- **Fix:** `linux-port/kernel/sctp_sources.c` drops a packet from an address that its socket does not have, as one without a route. That covers SCTP in UDP too.
  We first refused the look-up by a rule. That [cost bound sockets their MTU](bound-sctp-falls-to-1500-bytes.md). Nor could it serve where two NICs reach a subnet and a third does not, since an unbound socket looks up in the same way.
- **Test:** `tests/e2e/sockets/test_between_nics.py`, `test_linuxs_sctp_keeps_to_the_plane_of_its_address` and `test_linuxs_sctp_on_a_lone_nic_keeps_its_mtu_and_uses_no_other`. The former at first judged only `connect`, and passed without the fix.
- **Cost:** A look through the socket's addresses for each SCTP packet, which a counted CPU counts. `connect` times out, as on any Linux, whose SCTP reports no missing route.
