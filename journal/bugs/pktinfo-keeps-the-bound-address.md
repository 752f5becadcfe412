# On the model, a zero in `IP_PKTINFO` kept the socket's address

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A socket bound to eth0 sent by eth1 with eth0's address.
- **Cause:** A zero was taken for no wish. In Linux it replaces the address, and the route chooses.
- **Fix:** So it does here.
- **Test:** `test_a_zero_in_pktinfo_replaces_the_bound_address` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** None.
