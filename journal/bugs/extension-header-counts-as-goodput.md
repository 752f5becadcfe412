# Behind an IPv6 extension header, goodput counted headers

- **Found by:** independent tests of the release, by a model.
- **How it showed:** 10,400 bytes of UDP showed as 12,000 of protocol 60.
- **Cause:** The first next header was taken for the protocol.
- **Fix:** Options and routing headers are skipped.
- **Test:** `tests/e2e/results/test_fates.py`, `test_an_ipv6_option_is_no_goodput`.
- **Cost:** None.
