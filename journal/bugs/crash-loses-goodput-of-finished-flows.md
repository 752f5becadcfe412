# A crash took a host's last interval out of `goodput.csv`

- **Found by:** a model's reading of the code, and then a run.
- **How it showed:** The table had 2 of the 7 MB of flows that had finished 5 ms before the crash, and no warning.
- **Cause:** The player held a step's sums until the next step or SIGTERM, and a missing report counted as zero.
- **Fix:** The bundled players [hold nothing back](measuring-goodput-moves-flows.md). For one that writes rows, a crashed host's cells from its last row on are empty, unless it has reported every flow that had begun.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_crash_loses_no_goodput`.
- **Cost:** One more pass over the flows, if a player's datagrams are measured.
