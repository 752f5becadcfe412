# A receiver's clock offset went into the flows' times

- **Found by:** independent tests of the release, by a model.
- **How it showed:** With a server that got no `{flows}` and whose clock was 50 µs behind, each flow was that much shorter.
- **Cause:** Only hosts that were given the list had to have a true clock.
- **Fix:** A host with a clock of its own that writes to `completions.csv` fails the run, which names the settings.
- **Test:** `tests/e2e/traffic/test_true_times.py`, `test_a_host_with_a_clock_of_its_own_reports_no_flow`.
- **Cost:** None.
