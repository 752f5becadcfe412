# The `tcp` player's carried load went by when it read

- **Found by:** a model's test of [the fix for late readers](late-readers-load-is-off.md), which counts only datagrams.
- **How it showed:** with flows unfinished at `stop`, `carried_load` was 10% low on a counted CPU, and 80% with a `byte_cost`.
- **Cause:** `tcp` reports the flows' bytes, [so that its headers do not count](carried-load-counts-tcp-headers.md). It counts them as it reads, and the report was preferred to the stack's count.
- **Fix:** it also reports the ids and answers that it read, as `framing`. If it is its host's only program, the carried bytes are the stack's count less those. What remains wrong is the framing of the backlog, 5 bytes for each flow.
- **Not taken:** without the report, headers count again. To doubt a report that differs from the stack's count gives no figure, and takes a guess at the headers.
- **Test:** `test_the_carried_load_of_tcp_goes_by_when_bytes_come` in `tests/e2e/traffic/test_true_times.py`.
- **Cost:** a row in `carried.csv`, and a few instructions in each round of the player, so its runs on a counted CPU move.
- **Left:** [a player beside another program](late-tcp-reader-beside-another-program.md), since fixed. To doubt the difference there would cost the right figure beside cross traffic. A mark for each program that opens a stream would tell the two apart.
