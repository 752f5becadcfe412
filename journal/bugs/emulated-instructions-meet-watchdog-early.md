# A short computation with `rsqrtss` met the watchdog

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** 15 million instructions failed a watchdog of a billion.
- **Cause:** Each emulated instruction counted as 256, so that an endless loop of them would end.
- **Fix:** Estimates count as one. A worker's patience ends an endless loop of those. The others, such as `cpuid` and `pause`, are slow on a real CPU too, and keep their weight.
- **Test:** `test_an_estimate_counts_as_one_instruction_for_the_watchdog` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** An endless loop of estimates may hold a run for 20 times `host.watchdog`.
