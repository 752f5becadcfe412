# A sweep neither named nor mended a damaged input

- **Found by:** a model's reading of the project's records.
- **How it showed:** it exited with 0 twice, while `verify` called all three runs broken.
- **Cause:** it heeded only damage to the tables.
- **Fix:** damage in a run's `committed/` lists it as damaged too, and the next start mends it.
- **Test:** `test_a_damaged_input_is_named_and_then_mended`.
- **Cost:** such a run is out of the means until then.
