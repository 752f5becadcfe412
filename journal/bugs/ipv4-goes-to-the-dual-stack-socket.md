# IPv4's packets went to the socket of both families

- **Found by:** a model's comparison of the two stacks
- **How it showed:** A server that bound `0.0.0.0` and then `::` got no datagram on the first.
- **Cause:** Bindings were not ranked by family.
- **Fix:** A socket of IPv4 outranks its equal of both families, as in Linux's `compute_score`.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_a_socket_of_ipv4_comes_before...`
- **Cost:** None.
