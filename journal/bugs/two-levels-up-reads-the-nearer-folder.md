# `cd /experiment/../../traces` entered `../traces`

- **Found by:** an independent test of the fixes.
- **How it showed:** A script read the nearer folder's file, in a complete run.
- **Cause:** Any number of levels is shortened to `/traces`, which always led up by one.
- **Fix:** In part. The run stops and names both if `../../traces` is written, and is shown or follows `/experiment`. A path that goes up twice without that text, as by `.parent`, still reaches the nearer one. With no nearer one it misses, as in 0.3.0.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`, `test_one_from_two_levels_up_does_not_reach_the_nearer_folder`
- **Cost:** A host that shortens `/experiment/../traces` and also writes a shown `../../traces` stops.
