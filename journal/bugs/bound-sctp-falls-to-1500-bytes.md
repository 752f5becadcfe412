# Under `planes`, a bound SCTP socket took an MTU of 1,500

- **Found by:** an independent test of the fixes
- **How it showed:** `SCTP_MAXSEG` was 1,452 for 4,152. A regression of adbcba08.
- **Cause:** Its rule left the peer's address in the other plane without a route. Linux gives such a path an MTU of 1,500, and an association the least of its paths'.
- **Fix:** The rule is gone, and [stray packets are dropped](bound-sctp-crosses-planes.md) instead.
- **Test:** `tests/e2e/sockets/test_between_nics.py`, `test_linuxs_sctp_on_a_lone_nic_keeps_its_mtu_and_uses_no_other`
- **Cost:** None.
