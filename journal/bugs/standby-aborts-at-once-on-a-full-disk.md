# A standby did not wait for room for the results

- **Found by:** filling a standby's disk
- **How it showed:** It exited with 1, and its summary called a complete run aborted.
- **Cause:** Writes waited only once this process had run an epoch, so that whoever starts a run is told at once. Nobody attends a standby, and it may run none.
- **Fix:** A standby's writes wait from when it has opened its copy, unless the run was aborted.
- **Test:** `tests/faults/test_standby.py`, `test_a_standby_waits_for_room_for_the_results`
- **Cost:** None.
- **Fix, later:** A standby that had no room even for its term still did not take over. Its writes now wait from when it has lost its coordinator. The test is `test_a_standby_waits_for_room_for_its_term`.
