# Sound folders of 0.3.0 failed `verify`

- **Found by:** reading. Then 461 random runs of 0.3.0 were verified, reported and rebuilt by today's build: four failed, all in this way.
- **How it showed:** "the summary gives flows/load_end_ns as null, but the records show 500000", and `report` called the folder damaged. 0.3.0's own `verify` rejects them too.
- **Cause:** Up to model 8, traffic was a burst if its *kind* could wait, as a ring of two ranks or a window that holds all flows. `verify` asked whether a flow did wait.
- **Fix:** Those models' folders are held to their own rule. `flows.csv` has the column `waited` exactly for such traffic.
- **Test:** `tests/e2e/releases/test_model_7_folders.py`, `test_they_keep_the_loads_that_later_models_count_otherwise`
- **Cost:** None
