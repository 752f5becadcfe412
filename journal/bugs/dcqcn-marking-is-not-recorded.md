# DCQCN's default marks were not recorded

- **Found by:** a test of the baselines against arithmetic and the manual
- **How it showed:** `experiment.yaml` had no `ecn`, though PFC lowered the thresholds tenfold.
- **Cause:** They were set after the settings had been read.
- **Fix:** They are written into the experiment and read from there: at the top if all ports agree, and else by tier and rate. The test also showed that any `by_rate` beside DCQCN was refused, for keys that only the first reading had added.
  A transport's default `parameters` may differ between NICs, and have [a record of their own](default-parameters-not-recorded.md).
- **Test:** `tests/e2e/baselines/test_laws.py`, `test_the_default_marks_of_dcqcn_are_recorded`
- **Cost:** An override that names switches of several tiers gets the least of their thresholds.
