# With jumbo frames, the bundled transports beat the ideal by a third

- **Found by:** a model's reading of the project's own records.
- **How it showed:** The least slowdown was 0.64 with an MTU of 9,000.
- **Cause:** The players stopped at 4,096 bytes a packet, and the ideal stores and forwards a whole MTU.
- **Fix:** `transport`, `ndp`, `hpcc` and `sctp` fill an MTU above the default. `rdma` cannot go above 4,096 bytes and `minimal` sends 1,400, so those two still can beat it.
- **Test:** `test_the_players_fill_jumbo_frames`.
- **Cost:** Their runs with such an MTU move. `--payload 4096` gives the old ones.
