# An earlier release's pack was said to repeat, though its slowdowns had nearly doubled

- **Found by:** a model's test of upgrades.
- **How it showed:** `sweep` exited with 0, since the digests were the same.
- **Cause:** a digest leaves out what a model derives, such as ideal times.
- **Fix:** every figure that both tables have is compared too, but for wall and CPU time.
- **Test:** `test_one_that_runs_again_names_a_figure_that_has_changed_under_the_same_digest`.
- **Cost:** none.
