# On the longest paths, the `rdma` player never timed out

- **Found by:** independent tests of the release, by a model.
- **How it showed:** With a round trip of over 58 s, a lost packet was not sent again.
- **Cause:** The default's exponent passed its five bits, and 0 means no timeout.
- **Fix:** It stops at 31.
- **Test:** `tests/e2e/traffic/test_true_times.py`, `test_rdma_repeats_a_lost_packet_on_the_longest_paths`.
- **Cost:** None.
