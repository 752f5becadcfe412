# A UDP player that read late had a wrong carried load

- **Found by:** a model's test of the operator's tools, which compared two tables.
- **How it showed:** on a counted CPU, 1 ms of requests and replies had 682,876 bytes of goodput in `loads.csv`, and 788,960 in `goodput.csv`. `carried_load` followed the first.
- **Cause:** `carried.csv` goes by when bytes are read, and the period by when they came. Only a pause was known to part the two.
- **Fix:** the model's stack counts a player's datagrams that come on one side of an end of the period and leave their socket on the other, read or not. The greater of the two ends' counts bounds the report's error. It is `late_bytes` in `loads.csv`, and joins the 1% that may be in doubt.
- **Not taken:** players could ask for each datagram's time, which moves every counted run and mends no user's player. `new_bytes.csv` would tell on any stack, but only measured hosts keep it, so a probe would change the load. Sums of what calls return mistake loopback and cut datagrams for lateness. Two more totals in `Port` did not fit its first page, so the counts go as receipts.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_player_that_reads_late_gives_no_loads`.
- **Cost:** four comparisons for each datagram that is read. Of 26 short runs of the UDP players (0.1 to 2 ms), 11 of the 13 on a counted CPU lost their `carried_load`, and one of the 13 on the free CPU.
- **Left:** [Linux's stack](late-readers-load-is-off-on-linux.md) and [batches](batch-hides-late-readers.md), since fixed.
