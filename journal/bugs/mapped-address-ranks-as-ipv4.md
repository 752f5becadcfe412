# An IPv6 socket on a mapped address ranked as one of IPv4

- **Found by:** a model's comparison of the two stacks over 240 pairs of bindings
- **How it showed:** It took datagrams that Linux gives to the socket of IPv4 on the same address.
- **Cause:** The rank went by whether the binding takes IPv6's packets.
- **Fix:** It goes by the socket's family.
- **Test:** `tests/e2e/ipv6/test_ipv6_stacks_agree.py`, `test_a_socket_of_ipv4_comes_before...`
- **Cost:** None.
