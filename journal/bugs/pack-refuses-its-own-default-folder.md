# `slowlight sweep .` in a pack refused the output folder that it chose itself

- **Found by:** a model, by a newcomer's evaluation, as the artifact's reviewer.
- **How it showed:** Exit status 2, about a `-o` that was not given.
- **Cause:** The default always lay in the current folder.
- **Fix:** From within the pack it lies beside it.
- **Test:** `test_a_pack_in_the_project_stops_no_sweep_and_runs_from_within`.
- **Cost:** None.
