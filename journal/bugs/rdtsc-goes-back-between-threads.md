# `rdtsc` went back from one thread to another

- **Found by:** a tester of [the fix for short calibrations](short-calibration-triples-times.md), which caused it.
- **How it showed:** A request that one thread stamped reached another after -75 ticks.
- **Cause:** After what looks like a calibration, `rdtsc` shows an instant a few calls from its own. Only the same thread was kept from then seeing an earlier one.
- **Fix:** On a free CPU the latest value that was shown is the host's.
- **Test:** `test_rdtsc_does_not_go_back_from_one_thread_to_another` in `tests/e2e/execution/test_timing.py`.
- **Cost:** Such a hand-over may take 0 ticks.
