# With jumbo frames, the bundled transports beat the ideal by a third

- **Found by:** a model's reading of the project's own records.
- **How it showed:** The least slowdown was 0.64 with an MTU of 9,000.
- **Cause:** The players stopped at 4,096 bytes a packet, and the ideal stores and forwards a whole MTU.
- **Fix:** `transport`, `ndp`, `hpcc`, `sctp` and `minimal` fill an MTU above the default. No path MTU of verbs is above 4,096 bytes, so `rdma` cannot, and its shorter packets do pass switches sooner than the ideal's.
- **Test:** `test_the_players_fill_jumbo_frames`.
- **Cost:** Their runs with such an MTU move. `--payload 4096` gives the old ones.
