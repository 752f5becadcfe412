# SIGTERM took longer than the Slurm script allows

- **Found by:** SIGTERM to a run of 65,536 hosts on 64 machines
- **How it showed:** It took 68 s, and the script asks for 30. A run that is killed meanwhile has no closing tables, and its summary says `running`.
- **Cause:** `FlowResults::finish` drew, timed and wrote every flow that was left, though 40 million of them were never due, and the next `resume` throws their rows away.
- **Fix:** An aborted run lists flows only up to its end, and counts the rest in `total` and `never_due`. The offered load needed those flows, so its period now ends there too.
  Drawing them only for that figure was rejected: a reply is offered when its request could have arrived, which is the slow part on a graph, and `verify` could not have checked the sum.
- **Test:** `test_flows_that_were_to_start_later_are_counted_but_not_listed`. With 49.5 million flows on 65,536 hosts and no commit yet, the stop took 0.5 s on three cores. Before, 15 million took 6.5 s.
- **Cost:** An aborted run's `flows.csv` is no longer the whole list, and `verify` cannot check how many rows it leaves out.
- **What remains:** A job's flows are all listed, since its figures need them, and so are all flows beside an endless one. So are those behind a flow that never finishes. At 0.4 to 1.4 µs each, over 20 million of those can still outlast the notice.
  It is open, as `tests/faults/known_bugs/recovery/stop-outlasts-slurms-notice`. Faster rows only move the limit. To give up on the tables after some seconds leaves what the kill leaves, and takes them from a user who would wait.
- **Tried, and not kept:** An aborted run stopped listing at the first waiting flow beyond all that were released or done. The script then passed, and a ring of 4 million flows stopped in 0.1 s in place of 1.7. The job lost its ideal, as one does that `stop` cuts.
  But `verify` calls that folder broken: the summary gives the job 3,968,000 flows, and the records show 24,352. It would have to accept a job that is listed in part.
  From reading the code, a later flow that waits for nothing, as a second job's first does, would be counted as never due though it was due, and nothing is gained behind a stuck flow. So the cut must come after the last flow that was due, in any job.
