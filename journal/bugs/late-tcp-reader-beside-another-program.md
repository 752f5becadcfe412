# Beside another program, a `tcp` that read late had a wrong carried load

- **Found by:** the fix for [a player that is alone](tcp-players-load-goes-by-its-reads.md), which left it. No release had it: be98bc9b gave null.
- **How it showed:** with `sleep` on the same hosts and flows unfinished at `stop`, `carried_load` was 11% to 80% low, with `late_bytes` of 0.
- **Cause:** the stack did not know whose streams it counted, so the report of what was read was believed.
- **Fix:** a stream is of the process that took its local port, and the process that writes `carried.csv` is told apart. If all of the period's goodput came to it, the carried bytes are that less its `framing`, as for a lone player. Otherwise the report stands, and by as much as it and the framing differ from what came to the process, it is in doubt, as `late_bytes`.
- **Not taken:** a mark for each program, which was the plan. It misses [a helper of the player's own script](tcp-load-counts-a-helpers-bytes.md). To believe the process's count beside other streams would be wrong, in silence, for a player whose children read.
- **Test:** `test_the_carried_load_of_tcp_beside_another_process_is_right_or_null` in `tests/e2e/traffic/test_true_times.py`.
- **Cost:** a comparison and an addition for each segment. A late reader beside cross traffic has no figure. `verify` accepts the carried bytes by either rule, since no table says whose the goodput was.
