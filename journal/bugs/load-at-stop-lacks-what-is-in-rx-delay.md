# A period that ended at `stop` lacked what waited in `rx_delay`

- **Found by:** a model's test of [the fix for that delay](rx-delay-hides-late-readers.md).
- **How it showed:** with an `rx_delay` of 50 µs and a period of 500, `carried_load` was 16% to 27% below that of the same period with a later `stop`.
- **Cause:** those packets have come, but no stack has yet said what they hold.
- **Fix:** for a host with unfinished flows, all that its links could carry in that part of the period joins `late_bytes`.
- **Not taken:** to sum the waiting packets is tighter, but takes code in both stacks, and gives no figure either.
- **Test:** "never gets them" of `test_a_player_that_reads_late_gives_no_loads` in `tests/e2e/results/test_fates.py`.
- **Cost:** such a run has no `carried_load` unless the period, times the load, is a hundred times the delay.
