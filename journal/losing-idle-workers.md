# Losing a worker that sits out

On 64 machines about a fifth sit out, and they are the robbed ones. Yet each got every order, heard from a member how the epoch had ended, and synced an empty segment.
So every epoch's end and every commit waited for the worst machines, and the loss of one cost what any other does: a wait, a restore and a replay.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The coordinator stands in for a lost one | All would still wait for the living, and the team would have to be told whom to stop writing to. |
| Segments are numbered by their place in the team | The count of partitions, and the stretches by which copies are listed, both take a segment's number for its partition. |
| The keepers store the empty segments | With 16 of 499 at work, that is 483 files an epoch. |
| **They take no part** | |

They get no order and store nothing, and a manifest lists their segments with no bytes. The coordinator tells them afterwards where the epoch ended and what shifted, and waits for no answer.
A newcomer gets the order of the epoch whose shift calls it in. A carrier fails only for the peers that it depends on, and keeps any other loss until it does, so a loss needs no message to the team.

A lost one's partition stays vacant. It is still missed after 0.75 s, which freezes the clocks, and given up after the pause that is always ridden out. If it was a keeper another takes over, and its copies are made again.
A loss still needs a restore during a start, during a shift that calls the worker in, and until the last epoch and checkpoint that it played are safe.

## Measured

Two pods of the reference, on three workers that each have a name of their own and one thread, with no checkpoint. The one that sits out is stopped after 8.4 to 8.9 s of work.
Old and new took turns on a crowded machine, with three seeds.

| | From the stop to the next commit, s |
|---|---|
| 03d19ffa | 18.5, 17.5, 20.3: about 9 of waiting and 9 of replay |
| Now | 2.7, 2.7, 2.6 |

What epochs' ends gain was not timed by itself, and nothing here was timed on separate machines.

## A replay

It [shifts](bugs/replay-keeps-a-slow-machine.md), and runs on from epoch to epoch as new work does. The coordinator now unpacks the committed epoch and its replay side by side, and a silence during a restore is weighed against the part of it
that would be lost, not the whole. Neither was timed. Comparing only the seams would be quicker, but would no longer compare links and drops.

A member's power cut is still awaited for as long as the replay would take, up to the timeout. So of six cuts in 10 s the last is given up after about 12.6 s, which leaves 7 s of the target's 20 for the restore. That is a sum, not a measurement.

## What was nearly missed

- A worker reads its guests' files through at a checkpoint, so that damage is found while a replay can still show it. One that sits out has no checkpoints any more, so it does that as it leaves.
- Its processor time came with the reports of epochs, and now comes with its answers.
- The simulation's toy partitions knew no teams: an empty one took part in every round. They now form teams and send letters as the real ones do. In 2,500 schedules aimed at them, 436 were lost with no restore, and no promise was broken.

## What it costs

A worker that returns is a spare, since the others' carriers still know its predecessor. It takes the vacant place at a checkpoint once nobody else sits out, or at the next move or recovery. Until then the team has less to choose from.
