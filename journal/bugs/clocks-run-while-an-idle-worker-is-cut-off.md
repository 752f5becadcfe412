# The clocks ran on under `frozen` while a worker that sat out was cut off from the others

- **Found by:** a model's reading of an earlier fix, and then a run
- **How it showed:** `status` said "frozen: worker 1 cannot hear the coordinator or a peer", and the clocks ran on for 5 s.
- **Cause:** Any stalled link made `status` say so, but only the team's links stop the clocks.
- **Fix:** A worker that sits out [needs no links](../losing-idle-workers.md), and a link is watched only while a partition depends on it. `status` holds such a worker's complaints against the run only if the team has stopped.
- **Test:** `tests/faults/test_sitting_out.py`, `test_a_cut_between_the_team_and_those_that_sit_out_freezes_nothing`
- **Cost:** Such a cut is found only when a shift calls that worker in. It then costs a timeout and a recovery, as it did at once before.
