# SIGTERM took longer than the Slurm script allows

- **Found by:** SIGTERM to a run of 65,536 hosts on 64 machines
- **How it showed:** It took 68 s, and the script asks for 30. A run that is killed meanwhile has no closing tables, and its summary says `running`.
- **Cause:** `FlowResults::finish` drew, timed and wrote every flow that was left, though 40 million of them were never due, and the next `resume` throws their rows away.
- **Fix:** An aborted run lists flows only up to its end, and counts the rest in `total` and `never_due`. The offered load needed those flows, so its period now ends there too.
  Drawing them only for that figure was rejected: a reply is offered when its request could have arrived, which is the slow part on a graph, and `verify` could not have checked the sum.
- **Test:** `test_flows_that_were_to_start_later_are_counted_but_not_listed`. With 49.5 million flows on 65,536 hosts and no commit yet, the stop took 0.5 s on three cores. Before, 15 million took 6.5 s.
- **Cost:** An aborted run's `flows.csv` is no longer the whole list, and `verify` cannot check how many rows it leaves out.
- **What remains:** A job's flows are all listed, since its figures need them, and so are all flows beside an endless one. So are those behind a flow that never finishes. At 0.4 to 1.4 µs each, over 20 million of those can still outlast the notice.
  It is open, as `tests/faults/known_bugs/recovery/stop-outlasts-slurms-notice`. Three ways were thought through, and none was built. Faster rows only move the limit. To give up on the tables after some seconds leaves what the kill leaves, and takes them from a user who would wait.
  To cut a job after its last released flow would be right, but needs a job without an ideal in the rounds, the paths and `verify`, and does nothing for a stuck flow.
