# With several NICs, ideal times depended on where epochs ended

- **Found by:** comparing every table of seeded random experiments on several placements
- **How it shows:** two runs with one digest differed in `ideal_ns` and `slowdown` of short, early flows, by 3% in one case, and so in the summary's percentiles.
- **Cause:** each NIC lists how its largest packet grew. `PacketSizes` joined a host's lists one after the other, and searched them as if they were in order of time.
- **Fix:** it sorts an epoch's records first.
- **Since model 11:** A network gives a flow [one ideal](../ideal-times.md#one-ideal-for-a-network), which replaces this fix and leaves nothing open. `tests/e2e/results/test_ideal_times.py` has the tests.
