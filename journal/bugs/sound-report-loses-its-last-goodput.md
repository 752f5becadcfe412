# A whole goodput report lost its last intervals

- **Found by:** a tester of [the fix for cut reports](cut-goodput-report-passes-for-whole.md), which caused it.
- **How it showed:** A receiver of `minimal` that last got only repeats or probes had empty cells from its last new bytes on, and was told to flush, which it does.
- **Cause:** A report that says nothing of repeats cannot be told from one that is unflushed, or whose player has fallen behind.
- **Fix:** A row of 0 bytes shows that the report goes on. `minimal` writes one for each repeat and probe, and the manual and the warning ask for that. Undoing the earlier fix was weighed, but a wrong 0 is worse than an empty cell.
- **Test:** `test_the_report_of_a_player_that_gets_only_probes_is_whole` in `tests/e2e/results/test_fates.py`.
- **Cost:** An own player without such rows still has those cells empty. On a counted CPU, `minimal` pays for the row of a repeat.
