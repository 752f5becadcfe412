# Under `SO_REUSEPORT` the model's stack chose other sockets than Linux

- **Found by:** a model's reading of Linux's source.
- **How it showed:** Of 320 arrangements of three sockets on one port, 87 gave flows to other sockets than a native run did. Now none does.
- **Cause:** The model took the most specific socket. Linux walks a list, and stops at the first group that shares the port, unless one of those is connected.
  The latest to bind or listen comes first, and a socket of IPv6 last.
- **Fix:** `Bindings::choose` makes that walk. A port with one matching socket does not get there.
- **Test:** `test_sockets_that_share_a_port_get_the_same_flows_on_both_stacks` in `tests/e2e/ipv6/test_ipv6_stacks_agree.py`.
- **Cost:** A shared port's sockets are passed three times for each packet. TCP's listeners draw other lots than before.

A connected socket still always gets its peer's datagrams, as it did in a native run on Linux 7.3. On 6.12, which is `host.stack: linux`, a later group can take them from one that was bound to no address.
