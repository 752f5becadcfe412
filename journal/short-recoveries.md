# Going on while machines keep failing

## The problem

Each recovery reset the clock of the checkpoints, so failures that came faster than their spacing prevented every one. A part's only copy lay on the
next partition, so the loss of two neighbours meant time zero. And SIGTERM to a worker counted as a crash.

## What was chosen

1. **Spacing by failures.** Young's rule, from the time at work between the last three failures, but at least two checkpoints in that time. Epochs
   shrink to half the interval, and a replay ends in a checkpoint. One at the very start of the replay would only repeat the restored one.
   The extra checkpoints have a clock of their own: a worker that rejoins waits for the ordinary one, and would otherwise never get its share.
2. **Three copies,** a half and a quarter of the way round the ring. Fixed steps give each worker as many, and spare the coordinator a search of the pool.
   The third goes only to the run's own workers and spares, so a sweep's small runs copy no more than before.
3. **Notice is a move.** The leaver's copies stop counting but are still served, so the ordinary renewal hands them on.

## Measured

`bench/failing_machines.py --seconds 20 --calm 3`, with the release's guest, alternating. The four cores were shared, on a machine whose load was
45 to 130 on 32 cores, and each figure is one run. So they are rough. The first signal comes before any checkpoint, which is the release's worst case.

| Share of progress; virtual ms | b8686d2 | Now | Target |
|---|---|---|---|
| A kill every 5 s, seed 1 | 13%; 1.8 | 38%; 3.7 | 50% |
| The same, seed 2 | 17%; 2.1 | 56%; 4.5 | 50% |
| A kill every 2 s | 6%; 0.4 | **0%; 0** | Finishes |
| Notice every 5 s | 17%; 1.1 | 73%; 4.9 | 80% |

The release went back to time zero after every signal. This did so only after the first kill.
The spacing alone gave 41% with a kill every 5 s, in one run of 25 s at another sitting.

The kill every 2 s was repeated, alternating, at a load of 30 to 80. The runs were to last 30 s, and the first pair 20 s.

| Share of progress; virtual ms | b8686d2 | Now |
|---|---|---|
| Four cores, seed 1 | 0%; 0; aborts | 19%; 1.9 |
| Seed 2 | 1%; 0.1; aborts | 26%; 3.6 |
| Seed 3 | 0%; 0; aborts | 14%; 1.7 |
| Two cores, shared with tests | 0%; 0; aborts | 0%; 0; aborts |

So the 0% is a threshold, and no regression. A restore, the replay of one committed epoch and a checkpoint with its copy must fit between two failures.
An epoch from before the storm is long, and is replayed whole. Where they do not fit, the run gives up as before. None was followed to its end.

Of 256 workers, after 300 losses of two, 9,948 of 10,000 draws of eight left the checkpoint whole (`tests/cluster/checkpoint_copier_test.cpp`).

A recovery took about 0.2 s to detect, 0.06 s to gather, 0.6 s to restore, and 0.1 to 2.9 s to replay. So the replay is still the largest part, and nothing is
yet kept across a recovery. What the third copy costs a calm run was not measured. The spacing takes it to cost as much as the second.

## What went wrong

- With three copies a restore often reads nothing from a peer, and that read had been what exposed a worker that takes no connections. Such a worker
  stayed at work, and no checkpoint could be copied from it. While a cut is known, a copy that cannot reach its source now counts as an outage.
  Otherwise it does not, since a short cut must still be ridden out.
- The simulation gave notice to the last holders while the roll was being called, and they left with all copies. They now first copy to a depot, if there is one.
- The exit status of 0 after notice broke the Kubernetes example. By Kubernetes' source, a pod that exits so at its node's shutdown has succeeded, and a job
  without `completions` then replaces no pod. With `completions`, each notice would cost one worker for good, and a Deployment would hold its nodes after
  the run. The workers' image has no shell to change the status, so `--fail-after-notice` does. This has not run on a real cluster.
- A newcomer to a short-handed run took the third copy of the checkpoint of its own move. When it was paused, the move waited while `status` said
  `running`. It now takes none until it has its share. Any other spare that is paused can still hold up a move so, until the timeout.

## Notice in full

If a commit that the others lack is damaged in the output folder, the run says so, and the worker stays until the run ends.
It exits with 1 at SIGINT, if it has no coordinator, or if the run aborts first. While a `resume` waits for `--workers`, it waits too, and counts as one of them.

Any number of workers may leave at once. If all do, the coordinator keeps the checkpoint, and waits `--join-timeout` for a worker. Until one joins, the output folder has the only copy
of the commits. The workers exit with 0 once it has been read back whole, and with 1 if it lacks a commit or has no room for the checkpoint.
