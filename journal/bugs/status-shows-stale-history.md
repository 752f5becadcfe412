# `status` showed a shorter history while a lost folder was rebuilt

- **Found by:** a model's check of the record under faults.
- **How it showed:** with the output folder lost and `--workers 1`, a worker that had been killed and replaced joined first. `status` gave 0, and then that worker's history, until the holder of the rest joined.
- **Cause:** nothing that `resume` could reach knew of the later epochs, and `status` gave a figure all the same.
- **Fix:** after a lost `committed/`, `committed_ns` is null until no other disk can join, or `--join-timeout` has passed, which is when `resume` gives up on missing epochs too. The run does not wait. A mark in `committed/` carries the doubt to the next `resume`.
- **What we first got wrong:** we argued that no fix exists, since that worker's disk is, byte for byte, what it would be had the run stopped when it was killed. So the right figure cannot be had, but none need be given. To give none only until a first commit would not do: the holder may join later. A wait only moves the moment of confusion, as [two timers](late-holder-takes-commits-back.md) showed. A list of the machines does tell the two apart: with `--machines`, or with all of them counted in `--workers`, the rebuild waits.
- **Tests:** `test_status_gives_no_figure_while_workers_may_bring_more_of_a_lost_folder`, and the two tests of a replaced worker in `tests/faults/test_resuming.py`, which no longer excuse `commits_stay`.
- **Cost:** with `--listen`, such a run has no `committed_ns` for ten minutes by default. A disk that joins later than that has counted as lost, and its history is still taken.
