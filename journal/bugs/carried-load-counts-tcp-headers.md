# The carried load of `tcp` was 6.6% too high

- **Found by:** independent tests of the release, by a model.
- **How it showed:** Flows of 60 bytes in the period, and a large one at its end, gave 0.000512 for 0.000480.
- **Cause:** Alone on its host, `tcp` did not report, and its headers were taken off by their share of the whole run.
- **Fix:** It always reports. The figure of a player that does not is still an estimate.
- **Test:** `tests/e2e/traffic/test_true_times.py`, `test_the_carried_load_of_tcp_has_no_headers`. Two tests that need a silent player now take the hint from it, and one that held the estimate to a millionth of its formula holds the report to a thousandth.
- **Cost:** None.
