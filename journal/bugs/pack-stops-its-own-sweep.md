# After `pack`, a Python program's sweep could not be started again

- **Found by:** a model, by a newcomer's evaluation, from the manual.
- **How it showed:** The sweep refused, since the project's listing had changed.
- **Cause:** Packs were not among the folders of results that guests do not see.
- **Fix:** A pack has a marker, as a replay's folder has. Older packs have none, and need `hide`.
- **Test:** `test_a_pack_in_the_project_stops_no_sweep_and_runs_from_within`.
- **Cost:** None.
