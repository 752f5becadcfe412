# Without a pause, `rdma` had drops on a lossless fabric

- **Found by:** a test of [the nudge](long-pause-outlasts-ready-connections.md) against the commit before it. No release has the bug.
- **How it showed:** with no fault, PFC, a counted CPU and fresh flows of 20 kB at a load of 0.9, 451 packets were dropped, and 31.8% was carried. Before, none were, and 32.8% was.
- **Cause:** a receiver nudged whenever it was behind, which a slow CPU brings about as a pause does. Probably the sender lagged too, and had no queue pair yet.
- **Tried:** to nudge only if the player comes round over 200 µs later than it meant to. That left 450 drops. A player is not told of a pause, so any such rule is a guess.
- **Fix:** the nudge is undone, and `guests/rdma` is as before it. At loads of 0.9 and 0.1, `flows.csv` is again the same to the byte.
- **Test:** `test_rdma_players_that_lag_lose_nothing_on_a_lossless_fabric` in `tests/e2e/baselines/test_blind_players.py`.
- **Cost:** the long pause is open again for `rdma`, and its test is again a script in `tests/faults/known_bugs`. That bug needs a long pause, and this one moved runs with no fault.
