# Under `planes`, a bound SCTP socket left by another NIC

- **Found by:** a model's test of hosts with several NICs against the manual
- **How it showed:** A socket that was bound to `eth1` connected to a peer's `eth0`, and its packets left by `eth0`, with that NIC's address.
- **Cause:** If no bound address has a route, Linux's SCTP looks again with no source address, and the rules by source did not cover that.
- **Fix:** For a subnet that only one NIC reaches, a rule refuses SCTP's look-ups without a source. SCTP then tries its own addresses.
- **Test:** `tests/e2e/sockets/test_between_nics.py`, `test_linuxs_sctp_keeps_to_the_plane_of_its_address`. Its first form judged only `connect`, and passed without the fix.
- **Cost:** `ip rule` shows a further rule for each subnet under `planes`.
- **Remains:** `connect` times out, since Linux's SCTP reports no missing route. In a graph where two NICs reach a subnet and a third does not, a socket on the third still strays:
  there the rule would send an unbound socket by the wrong one of the two.
