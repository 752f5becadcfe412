# A repeated sweep held its inputs once for each run

- **Found by:** a model's reading of the project's own records.
- **How it showed:** Four runs had four copies.
- **Cause:** `FileStore::take_over` wrote each copy into its run, past the folder that a sweep's runs share.
- **Fix:** It puts them there, and links to them.
- **Test:** `test_a_repeated_sweep_holds_its_inputs_once` in `tests/e2e/sweeps/test_repeats.py`. Its `--vary "seed=1, 2"` also shows that blanks around a value are dropped now.
- **Cost:** Each copy is hashed more often at the launch.
