# With several NICs, a change of the main table had no effect

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** The advised `ip route change ... initcwnd 50` succeeded, and windows began at 10. A link that was set down and up reached nobody.
- **Cause:** Rules sent every packet with a source address to that NIC's own table, which programs do not know of, and Linux does not fill again.
- **Fix:** Within a NIC's own subnet, a rule before those chooses the main table.
- **Test:** `tests/e2e/linux/test_linux_routes.py`, `test_the_main_table_holds...`
- **Cost:** Routes to the other NICs' subnets are still only in those tables, as the manual now says. A link that is set down loses its IPv6 address, as on any Linux.
