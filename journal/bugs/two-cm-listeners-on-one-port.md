# Two `rdma_cm` ids listened on one port

- **Found by:** a test of `rdma_cm` by a model
- **How it showed:** Both had `RDMA_OPTION_ID_REUSEADDR`, and bound before either listened.
- **Cause:** Listening made no check.
- **Fix:** As in Linux 6.12's `rdma_listen`, it fails with `EADDRINUSE` while any other id has the port.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_within_a_host[listening_on_a_shared_port]`
- **Cost:** None.
