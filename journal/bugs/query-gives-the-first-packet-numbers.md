# `ibv_query_qp` gave a pair's first packet numbers for ever

- **Found by:** a lead of a test of the verbs
- **How it showed:** After a pair had sent itself a packet, `sq_psn` and `rq_psn` were still 0. Linux's `rdmavt` gives the next ones.
- **Cause:** The runtime answered with what the program had set. Only the NIC counts packets.
- **Fix:** A query whose mask names either number asks the NIC, and waits for the answer. A pair that fails keeps its last numbers.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `test_within_a_host[packet_numbers]`
- **Cost:** Such a query takes two `pcie_delay`s more. A request that waits behind a fence or the limit on reads has taken no numbers yet, where `rdmavt` gives them out at posting.
