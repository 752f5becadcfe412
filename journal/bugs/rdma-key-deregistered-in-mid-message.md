# A message succeeded after its key was deregistered

- **Found by:** reading
- **How it showed:** A write stored only its first part, and a long read or write carried zeros. Both completed with success.
- **Cause:** Keys were checked only when a message began.
- **Fix:** Each placement and each answer to a fetch checks that its key still exists. A message that cannot be read goes as far as it was fetched, and then fails in its turn.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_within_a_host[deregistering]`
- **Cost:** One comparison a packet, and a look-up when the key differs from the last.
