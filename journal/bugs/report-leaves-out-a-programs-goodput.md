# Beside any traffic, the report's goodput left out other programs

- **Found by:** a model's reading of the code, and then a run.
- **How it showed:** The total was 11.5 Gb/s, where `goodput.csv` had 97.9.
- **Cause:** Pairs of hosts without a flow were taken for acknowledgements, which the table no longer has.
- **Fix:** All rows are drawn, but for folders up to model 10, whose tables have them.
- **Test:** `tests/e2e/results/test_fates.py`, `test_the_report_draws_a_program_beside_the_flows`.
- **Cost:** None.
