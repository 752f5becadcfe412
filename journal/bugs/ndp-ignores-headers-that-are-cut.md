# `ndp` ignored packets that were trimmed within its header

- **Found by:** a lead of a test of the baselines
- **How it showed:** With a `trim.size` of 40 bytes it ran, and found its losses by probes, which NDP does not.
- **Cause:** A short datagram was taken for a stray one.
- **Fix:** Where switches trim, it fails the run and names the size that it needs.
- **Test:** `tests/e2e/baselines/test_settings_obeyed.py`, `test_ndp_refuses_switches_that_trim_its_header`
- **Cost:** None.
