# An empty folder was said to hold one of two histories

- **Found by:** seed 1065 of the simulation whose machines return late
- **How it showed:** The test threw as it read the folder, which was first put down to the test.
- **Cause:** A rebuild that finds two differing histories stores neither. Its message said that the output folder had one, so a user might have cleaned the workers and lost both.
- **Fix:** The message says where they are. The simulation checks that where the folder has no run, and checks the results as before where it has one.
- **Test:** `Simulation.a_result_is_one_attempts_though_reruns_differ_and_any_copies_are_lost`, which must meet the case
- **Cost:** None.
