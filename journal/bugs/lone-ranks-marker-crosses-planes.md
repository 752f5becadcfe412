# A trace was refused for a marker between planes

- **Found by:** a tester's check of a lead
- **How it showed:** Exit 2 for a flow that the trace did not have.
- **Cause:** A last rank that was alone on its host sent its markers to the rank before, in whatever plane.
- **Fix:** Without a route there, it takes the nearest rank to which it has one.
- **Test:** `tests/e2e/traffic/test_as_written.py`, `test_a_lone_ranks_markers_stay_in_its_plane`
- **Cost:** None
