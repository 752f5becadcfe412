# Any `route` hook cut the `rdma` player's timeout to a sixteenth

- **Found by:** independent tests of the release, by a model.
- **How it showed:** An own switch that routed as ECMP does repeated 146,818 packets of an incast, and took 112 ms for 67.
- **Cause:** `SLOWLIGHT_LOSSLESS` was given only with the built-in ECMP.
- **Fix:** It goes by PFC alone.
- **Test:** `tests/e2e/baselines/test_blind_players.py`, `test_a_player_has_one_environment`.
- **Cost:** Under PFC and a routing that reorders, a go-back-N flow that needs a timeout waits 67 ms, not 4.
