# What a recovery costs

## Where the time went

Time stamps and `perf` on `bench/failing_machines.py`: 128 hosts for each one-thread worker. One move after notice took 935 ms.

| Step | ms | What it was |
|---|---|---|
| The snapshot | 128 | 90 of CPU, half of it compression |
| Storing it | 78 | 15 to hash the guests' files, on one thread |
| Its copies | 223 | 40% of the CPU went to mapping 4 MB buffers and their page faults |
| Ending the guests | 41 | |
| The spare fetches its part; draws its flows | 56; 43 | |
| The spare starts its hosts | 322 | A survivor took 130. The spare asked a peer and the coordinator in vain for each host's flows, and then wrote them twice |
| The engine | 20 | |
| Dialling, and timing the exchange | 22 | |

The floor of a restore is to fault in and fill 78 MB, about 0.1 s here. After a kill, though, the replay took 3 to 4 s: calm checkpoints were 10 s apart.

## What was chosen

The changes were measured together. Only the first has a figure of its own.

1. **Closer checkpoints.** A calm run takes one every 3.5 s, not 10.5, and their pauses are 2.1% of it, not 0.8%. After failures the cost is taken off Young's interval.
2. **A move waits only for the leavers' copies.** The rest are made after the restore. A failure in between goes back to the checkpoint before.
3. **Flows are derived before they are asked for,** copies use 512 kB buffers, and files are hashed on all threads.
4. **Kept:** a survivor's experiment and flows, the rebalanced placement unless it made up for a slow machine, and the exchange's shape.
5. **An understudy.** While a worker is silent or under notice, a spare copies its part and writes its flows. The restore then took 0.24 s, against 0.3 to 0.5 after a kill.
6. **A silent spare is not waited for.** It gets no prune until it has answered, since that could spoil a copy that is half made.
7. **A slow machine gives way.** The first version credited only compute. A throttled worker lost most of its time in exchanges, so the rebalancer
   won the race, took all its hosts, and so hid it. Exchanges now count, and the rebalancer waits while a spare is about to come in.
8. **A full output disk** is waited out at the system call, which has then changed nothing. Repeating a whole job would have meant writing all results again.

## Not built

- **Compressing in the background.** With a thread on every core, one more holds up all the others. It moves the cost out of the pause, and saves none.
- **Keeping connections and translations.** They were about 8 and 5 ms of the move above. Hundreds of workers were not timed.
- **Spares that are ready for a kill.** They cannot know the share, and holding all flows would grow with the run.
- **Replay of the lost part alone.** With 32 Linux hosts a worker, a pause was 0.2 to 0.4 s (the first 0.7), and a restore 1.1 s. One partition computed for 45% of the wall time,
  and for 85% with the model's stack. The lost part must compute all that again, so its replay is at most 2.2 times as fast, and its restore no faster.
  The recorded 16.9 s for 1,024 Linux hosts (4.0 and 12.9) would become 9.8 s: 1.7 times, before any cost of the logs. Three times needs checkpoints that skip unchanged pages unread.

## Measured

Four cores of a machine whose load was 29 to 82 on 32 cores, with the release's guest, alternating with 19270d4. Each figure is one run of 20 to 120 s.
An undisturbed run's speed varied threefold within a minute. Regular kills can also fall in step with the checkpoints, as those every 10 s did, in our favour.

| Share of progress; virtual ms | 19270d4 | Now | Target |
|---|---|---|---|
| A kill every 60 s | | 94% | 93% |
| Every 10 s | 60%; 29 | 89%; 38 | 70% |
| Every 5 s | 57, 54%; 20, 18 | 71, 74%; 19, 20 | 50% |
| Every 2 s | | 44%, and it finishes | Finishes |
| `--local 4 --threads 1`: every 10; 5 s | | 81; 76% | 85; 70% with two threads |
| Silence every 30 s | | 55% | 55% |
| Notice every 5 s | 88%; 22 | 94%; 27 | 80% |
| A worker at a quarter of its speed: virtual ms in 25 s | 4.6 | 26.5 | |

The share counts time in which copies are made beside the run, so the virtual time gains less than it. Before the cost was taken off Young's interval, at a load of 60 to 100,
kills every 5 s left 46 and 48%, against 57% for 19270d4, and notices 84% against 76%.

A slow worker was replaced after three epochs, at a loss of about 3.5 s. Such runs made 29.7 and 29.3 virtual ms in 30 s, and a calm one between them 27.3.
An earlier pair of 45 s, the first of them beside a build, gave 20.7 and 42.1.

## On 32 quiet cores

da4c4ed2 alternated with b8686d2, with its guests and seed 30871. `bench/recovery.py` killed one of four local workers 25, 29 and 33 s into the reference.

| | b8686d2 | da4c4ed2 |
|---|---|---|
| From the kill to new progress, s | 6.6, 3.9, 1.3 | 3.3, 1.1, 2.3 |
| Of which restore, s | 0.90, 0.87, 0.90 | 0.80, 0.80, 0.74 |
| Checkpoints' pauses | 0.9, 1.0, 1.1% | 2.6, 2.7, 2.6% |

The replay is shorter, since checkpoints come three times as often. The other 1.1 to 1.2 s hardly changed, so three times quicker now needs a cheaper restore.
With `--local 4 --threads 2`, runs of 50 s kept 82, 76 and 68% under a kill every 10 s, and 73, 77 and 78% every 5 s. Why the rarer kills cost no less is not traced; such a run has only four of them.

## The serial parts of a restore

A profile by thread showed why eight threads a worker still needed 0.8 s. The figures are ms of CPU for one of the reference's four workers, from single profiles on a busy machine.

| Step | Before | After | Change |
|---|---|---|---|
| The newcomer draws its flows, on one thread | 330 | 150 | Flows of other workers' hosts are counted, not made. Later, and not timed alone: the same for incasts, and drawing beside the fetch |
| Bodies, on one thread | 220 to 300 | Not timed alone | Those in switches share their tails too. Half of the time was page faults for whole copies |
| Fetching, on one thread | 100 | Not timed alone | Pages on the worker's own disk are checked and left there |
| Unpacking pages | 265 | 90 | LZ4 in place of Zstandard. Files grow by a sixth, and the first by a quarter |
| A pause, in wall time | 510 to 700 | 340 to 570 | LZ4, and a flat table of pages |

On 32 cores of their own, with the release's guests, one of four workers was killed at six times between 12 and 21 s. Pauses were 2.0 to 2.8% of the run.

| | b8686d2 | Now |
|---|---|---|
| From the kill to new progress, s | 6.5, 10.2, 4.9, 7.4, 6.2, 3.4 | 2.0, 3.4, 1.0, 3.2, 3.5, 2.1 |
| Of which restore | 0.71 to 1.20 | 0.56 to 0.65 |
| Launch on 1,000 workers, one run | 32.4 | 15.5 |
| Restore on 1,000 workers | 29.5 | Lost to a fault of the driver |

That is 2.4 times quicker by medians. The replay is the largest part again. Checkpoints every 2 s in place of 3 would save about 0.5 s for about 1% of every calm run (computed), and were not chosen.
`--local 4 --threads 2` kept 89, 89, 83 and 85% under a kill every 10 s, in four runs side by side on eight cores each.

A launch on 256 workers cost 240 ms of CPU each: 75 for flows, about 45 for timing the exchange, and 10 for huge pages. Above 64 partitions a trial is now one round, not three.
Each worker still draws the gap before every flow of the run.

With 128 Linux hosts a worker, 40% of a restore is the kernel filling shared memory, and a fifth is unpacking. That case was not timed against the release.
