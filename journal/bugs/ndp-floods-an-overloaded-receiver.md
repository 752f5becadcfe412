# `ndp` flooded a receiver that could not keep up

- **Found by:** a model's test of the fix [for a host's drops](ndp-waits-a-millisecond-after-a-hosts-drop.md), which made it worse.
- **How it showed:** Of 32 incasts into hosts with a `packet_cost` of 200 or 500 ns, about half took longer after that fix, by up to 45%.
- **Cause:** The receiver went on pulling a window for each flow, which its socket could not hold. A dropped packet costs it time too, and the quicker repeats brought more of those.
- **Fix:** While it tells of its socket's drops, its flows share one window. All 32 are now quicker than before the earlier fix, by 1.1 to 8 times. The worst case takes 4.5 ms, for 14.4 after that fix and 9.9 before.
- **Test:** `test_ndp_pulls_no_more_than_an_overloaded_receiver_can_take` in `tests/e2e/baselines/test_players.py`.
- **Cost:** One of the 32 is 13% slower than just before. Runs in which no socket overflows do not move.
