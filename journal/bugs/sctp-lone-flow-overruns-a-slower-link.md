# A lone `sctp` flow overran a slower link

- **Found by:** other inputs of a fixed bug, tried by a model
- **How it showed:** From a NIC of 25 Gb/s, over a link of 10, to a NIC of 100, a flow of 1 MB had a slowdown of 4.73, and one of 3 MB lost 313 packets. No release had it.
- **Cause:** The attempt at [sctp-shares-follow-its-buffers](sctp-shares-follow-its-buffers.md) left only the faster receiver's window as a limit, and that exceeds the queue.
- **Fix:** The attempt is undone. Larger windows need a library that recovers from an overflow as TCP does.
- **Test:** `tests/e2e/baselines/test_own_paths.py`, `test_a_lone_sctp_flow_does_not_overrun_a_slower_link`
- **Cost:** A sender with a slower NIC again gets 0.48 of its share.
