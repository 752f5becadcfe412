# An `rdma_cm` request for 127.0.0.1 went to the listener on the NIC's address

- **Found by:** a test of `rdma_cm` by a model
- **How it showed:** With both listening on one port, the later one got it.
- **Cause:** A listener matched by its device too.
- **Fix:** It matches by the address that was asked for, which the new id has too.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_within_a_host[listening_on_two_addresses]`
- **Cost:** None.
