# `rdma` beat the ideal where verbs cannot fill the MTU

- **Found by:** the fix [for jumbo frames](jumbo-frames-give-slowdowns-below-one.md), which left it.
- **How it showed:** Slowdowns below 1 with an MTU of 9,000, and also of 1,500, where a packet has 1,024 bytes.
- **Cause:** The ideal stores and forwards a whole MTU at each switch, and shorter packets pass sooner.
- **Fix:** With `host.rdma`, the ideal is the lesser of that and the time of datagrams with the payload of verbs. It holds for every player, so rivals keep one ideal. The default MTU [came later](rdma-beats-the-ideal-at-the-default-mtu.md).
- **Test:** `test_rdma_beats_no_ideal_where_verbs_cannot_fill_the_mtu` in `tests/e2e/traffic/test_true_times.py`.
- **Cost:** In such networks the ideals of short flows fall, so their slowdowns rise under every player. Earlier releases' folders keep theirs.
