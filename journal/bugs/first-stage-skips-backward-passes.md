# A pipeline's first stage skipped backward passes

- **Found by:** reading, and then a tester's run with one lost acknowledgement
- **How it showed:** With four stages and passes of 100 us, the job ended 108 us after that acknowledgement, for over 400.
- **Cause:** The first stage's last backward passes send nothing, and a flow has one delay. Only the last pass was kept, since each gradient was taken to find the pass before it done.
- **Fix:** The exact list gives the stage's own last flow a longer delay, by a negative lead. A marker after each pass would have served all players, but adds flows that can be lost, and round trips that the step lacks. **A player that reads only `{flows}`** is early as before, and does not fail for it.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_a_late_acknowledgement_holds_up_all_of_the_last_backward_passes` and the test after it
- **Cost:** Such a step's exact list has two more columns. The bundled players write a row of `wait_ends.csv` for each flow with leads.
- **Since model 11:** The host resolves the longer delay, so every player has it.
