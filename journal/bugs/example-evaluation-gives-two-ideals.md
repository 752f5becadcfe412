# The bundled evaluation gave its rivals two ideals

- **Found by:** independent tests of the release, by a model.
- **How it showed:** For 37 of 130 flows, the quicker of `dcqcn` and `ndp` had the worse slowdown.
- **Cause:** Only three variants set `host.rdma`, whose delays are in the ideal.
- **Fix:** All have it. A report draws the slowdowns of rivals whose hosts' delays or MTU differ in separate panels, each of which names its ideals.
- **Test:** `test_a_papers_variants_have_the_same_ideals`; `tests/e2e/reports/test_figures_apart.py`, `test_rivals_with_other_ideals_are_drawn_apart`.
- **Cost:** The example's socket players take 1 µs longer.
