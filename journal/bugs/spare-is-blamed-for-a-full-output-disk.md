# A spare was blamed for a full output disk

- **Found by:** a test that killed the workers of a frozen run
- **How it showed:** A spare's first write failed. Twice, and it was left out, so the run could abort.
- **Cause:** Writes were allowed to wait only from the tick after an assignment.
- **Fix:** `Worker` allows it before it starts any job. It now owns `RoomAsker`, so the simulation runs that too.
- **Test:** `Simulation.so_does_a_run_whose_output_disk_fills`
- **Cost:** None.
