# `ibv_query_port` gave half the largest message

- **Found by:** a lead of a test of RDMA
- **How it showed:** `max_msg_sz` was 1 GiB, where the device and the manual have 2.
- **Cause:** The answer halved the limit.
- **Fix:** It is 2 GiB, as in Linux's `rdmavt`.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_within_a_host[misuse]`
- **Cost:** None.
