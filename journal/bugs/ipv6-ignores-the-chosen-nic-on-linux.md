# On Linux's stack, IPv6 did not leave by the named NIC

- **Found by:** a model's comparison of the two stacks and families
- **How it showed:** `SO_BINDTODEVICE` gave `ENETUNREACH`, and `IPV6_PKTINFO` was ignored.
- **Cause:** The rules went by the source alone, and unlike IPv4, IPv6 needs a route on the named device.
- **Fix:** A rule by device comes first.
- **Test:** `tests/e2e/linux/test_linux_routes.py`, `test_ipv6_leaves_by_the_device...`
- **Cost:** None.
