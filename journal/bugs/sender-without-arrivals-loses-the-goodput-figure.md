# A sender to which no flow's byte came took all goodput out of the report

- **Found by:** a model that read a fix and tried to break it.
- **How it showed:** The flows to a host had begun and brought nothing. Its acknowledgements got empty cells, a warning blamed the bundled player, and the report drew no goodput.
- **Cause:** [The check for cut reports](cut-goodput-report-passes-for-whole.md) doubted every host that had reported nothing once a flow to it had begun.
- **Fix:** A report is in doubt only if datagrams came from a flow's sender after its start. A player that counts in a ring holds nothing back, so its silence means zero. The cells stay empty for one that writes rows, such as `minimal`, if it has written none and that sender also acknowledges its flows: it cannot be told from one whose buffer was lost.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_sender_to_which_no_flow_came_has_no_goodput`.
- **Cost:** One time in memory for each measured pair of hosts.
