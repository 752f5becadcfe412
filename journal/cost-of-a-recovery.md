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

## Fetching over a real network

A move between machines had spent 4.8 s fetching. To reproduce that, the reference ran on four one-thread workers in network namespaces, joined by a relay with a round trip of 3 ms and 2 Gb/s.
After a kill, the spare fetches 38 to 44 MB, which is 0.16 to 0.18 s on that wire.

| Reads in flight | The fetch, s (three runs each, on four busy cores) |
|---|---|
| One of 512 kB | 0.72, 0.66, 0.63 |
| Up to 8 MB, across all of a part's page files | 0.23, 0.28, 0.43 |

Copies are read the same way. Larger reads were not chosen, since their page faults had been half of a copy's cost. A request is now cheap, so gaps of only 16 kB are read through, not 128.
A worker still takes its sources one after the other, and the coordinator's own copy is still read a piece at a time. The move was not repeated between real machines.
A leaver's copies took 1.8 s before and 1.6 s after, in one run each, so something else limits them here.

## What is left of a kill, and of a pause

17cbdbb9, with the changes of 31e373b5 and be78847d, alternated with b8686d2 on 32 quiet cores, with the release's guests, seed 6113 and `--local 4`. The reference was killed at twelve times
from 10 to 20 s, and 1,024 hosts with Linux's DCTCP (`bench/recovery.py linux`, with four pods) at six from 29 to 42 s. Times are in seconds.

| | Reference: release | Now | Linux: release | Now |
|---|---|---|---|---|
| From the kill to new progress: median | 4.25 | 1.92 | 11.2 | 6.9 |
| Range | 1.09–8.39 | 0.69–3.07 | 4.9–16.8 | 4.1–10.0 |
| Gathering | 0.13–0.19 | 0.08–0.12 | 0.35–0.58 | 0.29–0.34 |
| Restore | 0.69–0.87 | 0.39–0.51 | 0.87–1.14 | 0.67–0.75 |
| A pause | 0.08–0.12 | 0.05–0.08 | 0.31–0.39 | 0.19–0.35 |
| The pauses' share | 0.7–1.3% | 1.6–2.3% | 1.3–2.3% | 2.5–2.7% |

**That is 2.2 and 1.6 times as quick, so both miss three.** The earlier median of 6.35 s for the release came from six kills, of which few fell just after a checkpoint.

The reference's times fall into three groups: 0.69 to 0.86 s with nothing to replay, 1.83 to 1.95 s with one epoch, and 2.69 to 3.07 s with two. Three times means 1.42 s.
A replay of one epoch, up to the first new commit, alone takes 1.25 to 1.32 s. So a cheaper restore cannot reach that: most kills must find nothing to replay.
That takes a checkpoint about every 1.6 s, whose pauses alone would be 3.8% of a calm run, before storing and copying (computed from the measured 0.06 s, not run).
One every 2 s would leave the median in the middle group and cost every calm run 1%, so the spacing stays.

For Linux, all but the replay takes 1.4 to 1.5 s, and three times means 3.7 s. That takes a checkpoint about every 5.5 s, whose pauses would be 3.5 to 6.4% (computed likewise).

One restore of 1,024 hosts a worker had this timeline, with two threads each on busy cores:

| Step | s |
|---|---|
| The dead worker's memory is freed, and its sockets then close | 0.11 |
| The survivor ends its guests, while a new worker starts | 0.19 |
| The newcomer draws its flows and checks its pages | 0.11 |
| Topology, and the start of dialling | 0.005 |
| Huge pages for staging | 0.03 |
| Hosts, on all threads | 0.46 |
| Bodies and switches, on one thread | 0.19 |
| The first new epoch, with its translations and its commit | 0.16 |

So keeping connections, topology or translations would save some tens of milliseconds, and none was built.

| Tried for the pause | Result |
|---|---|
| A profile of one saving thread | Of 67 ms for 128 of the reference's hosts, LZ4 took 24 and hashing 5. Of 195 ms for 32 Linux hosts, LZ4 took 59, the kernel's copy 30 and hashing 23 |
| XXH3 compiled for AVX2 (kept) | Hashing fell from 23 to 11 ms with Linux. The whole pause did not change beyond the noise |
| A hastier LZ4, on one real checkpoint's pages | At 4, 16 and 64: 117, 104 and 81 ms, for 27, 30 and 40 MB. The copies would pay for that |
| Pages of 1 kB, on the same | 63 of 102 MB would be new, for four times the lookups and references. Not built |

## The other targets again

These ran on four cores of a machine whose load was 80 to 170 on 32 cores, where a calm run's speed varies by a quarter.

| Case | Result |
|---|---|
| A standby: virtual ms in 20 s, alternating | 21.7, 27.0 and 25.9 with one; 26.0, 24.2 and 28.3 without. The standby used 0.1 s of CPU in 23 s, and its coordinator 1.0 |
| A worker at a quarter of its speed: virtual ms in 120 s | 126.8, and 119.6 in the calm run before it. This needs `--set traffic.duration=300ms --set stop=400ms`: a first pair ended early, and says nothing |
| Silence every 30 s, over 120 s | 48, 45, 48 and 45% |
| The same, with the silent worker killed after 10.5 s | 54 and 48% |

**Silence misses its 55% under this load.** Detection takes 10.6 s of every 30, which leaves 65% at most. The restore takes 0.2 to 0.5 s, and the rest is replay.
In the first four runs, the first replay took 9 to 15 s, and later ones under 4. Checkpoints with three copies are far apart until a failure has been seen.
Also, a paused worker keeps its claim on a core. With only four, the spare was pinned beside another worker while that core stood idle, and the run went on at under half its speed.
A silent worker on another machine holds no core here, which the last row imitates.

## A paused worker's core

A claim now names its holder, through a record lock beside the `flock`. A newcomer takes free cores first, then those whose holders are all stopped, and only then shares one.
Looking for idle cores would not do, since every survivor is idle during a restore. A process that is frozen by its control group, or is in another process namespace, still counts as live.

These are silences every 30 s, over 120 s, with `bench/failing_machines.py --every 30 --seconds 120 --signal STOP --set traffic.duration=400ms --set stop=500ms`. Each row has its own seed.

| Cores; the machine's load | Before: share; virtual ms | After |
|---|---|---|
| Four; 200 to 300 | 54%; 42.5 | Void (59%): one paused worker's connection closed after 2.6 s, for a cause that we did not find |
| Four; 100 to 120 | 53%; 50.8 | 57%; 66.0 |
| Four; 30 to 60 | 54%; 74.2 | 57%; 87.2 |
| Six that nothing else used | | 54%; 62.9 |
| Four that nothing else used | | 52%; 65.1 |

In the two pairs, a run got 30 and 18% further. The share shows less of that, since a slow epoch counts as progress too. The old build also did better than its 45 to 48% above, so most of that difference is not this change's.

**The target of 55% is met in two runs of four, and missed in both quiet ones.** It allows 13.5 s for each silence. There, detecting and restoring took 10.9 s, and the replay 1.5 to 5.9, or 2.8 on average.
