# Recovering from a lost machine

**Problem.** A reference run takes minutes on one machine and a large one hours on many, so a machine will be lost during
some. A killed worker may cost 30 s at most, however late, and the precautions 5% of the run. Runs are deterministic, so
there are three ways back.

## Replay, checkpoints or a log of the boundary

Measured with `bench/recovery.py examples/fattree-4096.yaml -- --local 4` at f08f22f and just before, on 32 cores that were
shared with other work (load average 25 to 50), so the times are on the slow side. One run each.

| Way | Cost while all is well | From a kill to new progress |
|---|---|---|
| Replay from time zero (`--checkpoint-every 1000s`) | nothing | 45 s for a kill at 35 s, and growing with the run |
| Checkpoints, reference | 7 pauses of 0.24–0.39 s in 69 s: 2.9%. 794 MB each, about 80 MB/s to disk | 11.9 s for a kill at 70 s: 2.9 s to gather and restore, 8.4 s to replay |
| The same, later (d577af5, load 60) | 27 pauses of 0.23–0.54 s in 292 s: 3.5%. 891 MB each | 8.5 s for a kill at 300 s: 0.7 to detect, 3.1 to gather, 2.7 to restore, 2.1 to replay. It fell just after a checkpoint; just before one adds about 11 s |
| Checkpoints, opaque payloads | 3 pauses of 0.33–0.37 s in 29 s: 3.6%. 751 MB each | 16.6 s: 0.5 to detect, 1.1 to gather, 1.0 to restore, 14.1 to replay |
| Log what crosses the boundary (not built) | 133 MB per virtual ms for the reference: 13 GB a run. Opaque: 14.6 GB per virtual ms, 2 GB/s, 1.5 TB a run | not measured |

The log's size is the bytes that the partitions sent each other in those runs. A log would let the survivors keep their state
while one machine catches up alone. But that machine still starts from zero, and it has the same work to do as it had the
first time, with only the waiting removed: a late failure costs about as much as pure replay. So a log needs checkpoints as
well, and for opaque payloads it outruns any disk. It also binds the replacement to the old partition, where checkpoints by
element let the survivors share it. We chose checkpoints, with replay from zero as the fallback that needs no state at all.

The spacing is 22 times the last checkpoint's measured cost. The two limits meet when one costs about 1.2 s; the reference
is at a third to a half of that. That rule alone turned every saving in a checkpoint into more checkpoints, so the spacing
is now 60 times the cost while that stays under 10 s. Storing and copying count twice their share of the processors: on 14
machines of 2 cores, counted once, checkpoints took 8 to 9% of the run. That was not measured again.

With one worker on 16 cores, one run of the reference was killed twice. At 7.2 ms it made new progress after 8.4 s, of which
4.4 s were replay, and at 23.7 ms after 15.7 s, of which 10.9 s were replay: it fell just before a checkpoint. Restoring took
2.5 and 3.0 s, for 351 and 394 MB. So the time depends on where in the interval the kill falls, not on how late.

`resume` was different. It derived all tables before it compared or committed anything, which took 6.3 s for 24 ms of the
reference and grows with the run. Now it writes one old epoch at a time, between the other jobs. From a kill at 26 ms, one
run each: 11.2 s before and 10.1 s after. No later kill was timed.

The coordinator is not what a run waits for. In the 292 s run its commit thread used 15 s and its event loop 3 s. Cutting an
epoch and ordering the next took 15 ms in the median. With one worker, the first epoch starts 1.7 s after the launch, and the
program exits 2.0 s after the last, most of which went to 153 MB of `flows.csv`. That table now grows during the run.

## Launch and exit

A timeline of a 0.4 ms cut of the reference, on 16 cores: the coordinator needs 0.09 s to pin the programs and start a worker,
and the guests 1.2 s to start. After the last epoch the coordinator needs 0.13 s, the guests 0.3 to 0.7 s to die, and removing
the state took another 0.57 s. That was one small file of flows for each host, which `syncfs` had just written out, so that each
removal waited for the device. They now go on eight threads while the guests die. From the last epoch to the exit, three
alternating runs of a 0.1 ms cut: 1.02, 0.76 and 1.21 s before, 0.85, 0.45 and 0.63 s after, and 0.55 to 0.71 s with the whole
folder in memory. We guessed that creating those files also slowed the start, but with the state in memory it was no faster.

We also expected compiled formats for the long tables to cut the coordinator's processor time. On a 3 ms cut they did not show:
1.78 and 1.98 s before, 2.11 and 1.66 s after, of about 110 s in all. When the same tables are derived again, three quarters of the
time is the kernel's, which makes and removes a folder for each host. In 84 s of the reference on 16 cores the coordinator used 8.5 s.

## Disks that hang

Heartbeats do not depend on the work, so that a slow machine is no failure. A worker whose disk hung therefore stalled the run
for ever. The ways to tell slow from hung, of which only the last was built:

| Way | Why not |
|---|---|
| A deadline on each job | A 400 MB checkpoint on a slow disk takes as long as it takes |
| Heartbeats that pass through the disk | A busy disk would count as a dead machine after 10 s |
| A small write now and then | Alone, it misses one call that is stuck on a disk that otherwise answers |
| A deadline on each call, with calls of bounded size, and a small write when there are none | |

The size of a write bounds nothing if the last `fsync` has the whole file to flush, so each piece waits for the one before with
`sync_file_range`. The worker then simply asks to be counted as lost, and stays away while the disk hangs. To the protocol
that is a paused machine, which the simulation already covers. With `fsfreeze` under one of two workers and a 2 s timeout, the
run made progress again after 13.2 s, and the worker took its share back after the thaw. The tests hang a call with a FIFO.

Nothing can replace the output disk, and a file server may be back in minutes. So the coordinator waits as long as it would for
workers, and then exits without touching the folder.

## One way to start

A new run, a recovery, a `resume` and a rebalance are the same code: call the roll, divide, restore, replay, go on. Restarting
every worker for one failure throws away good state, but restoring takes about 1 s for 4,096 hosts, and the survivors have to go
back to the checkpoint anyway. In return the recovery path worked in its first end-to-end test, since every run had used it.

The coordinator never trusts its own memory of who holds which checkpoint. It asks at each roll call. That one rule covers
empty disks, old disks, shared folders and a new coordinator.

## What we got wrong

- **"A cut shows as a timeout on the socket."** `TCP_USER_TIMEOUT` also fires when a peer is only busy and its window is full.
  We read `TCP_INFO` instead, and count a link as cut when the kernel's own probes go unanswered. A relay that acknowledges and
  swallows defeats that too, so there is a second test: all workers have waited for a whole timeout, and none is working.
- **"Leave out a worker that others can't reach, and its disk too."** With two such workers both copies of a part were
  ruled out, and the test restored time zero. Now only the pairs that are known to be cut are avoided.
- **"Two copies at the commit are enough."** An independent check destroyed a worker, let the run go on, and then lost the
  output folder: `resume` recovered 0 of 36 epochs. Lost segments are now copied again after every start.
- **"Don't wait for the dead."** After one second we go on without them. Three machines lost power, the run began a 70 s
  replay from zero, and they were back with the checkpoint after 7 s. Waiting longer would tax every failure, so instead a
  late worker's disk can cut a replay short.
- **"A cut lasts."** Pairs that could not reach each other were remembered until one of them reconnected. So after a split
  healed, half the workers stayed idle, and a replay from zero went on beside a reachable checkpoint. Cut pairs are now probed.
  A link can pass a probe and fail a run, so the interval grows fourfold whenever a cut follows a healing.
- **"The outcome is known when the coordinator has ended."** For a run that was already complete, it ended before its tables
  were rebuilt. If that then failed, `resume` exited with 0 and called the shortened files complete.
- **`status` mixed the clocks of two incarnations** in 516 of 23,963 answers during 56 kills. With the incarnation beside the
  times: 0 of 22,649.
- **Rebalancing chased noise** on a busy machine, since a small run's move seemed to cost milliseconds. A move now counts as
  a second at least.

## The simulation

The coordinator, worker, ledger, checkpoint files, salvage, `Synchronizer` and `Reduction` run unchanged on simulated disks and
links, around a toy model. A schedule takes 7 ms. 20,000 schedules pass, with 195,385 faults, 37,418 restores from a
checkpoint, 17,198 new coordinators and 3,209 rebuilt output folders among them.

| Planted bug | First seed that catches it |
|---|---|
| The output folder's files are not synced before the commit | 0 |
| A worker reports a segment that it has not synced | 8 |
| No fence: frames of an old incarnation are accepted | 0 |
| A horizon one picosecond too far | 0 |

Removing the fence from the control messages alone was caught by none of 2,000 schedules. Each connection keeps its order and the
roll call is a barrier on it, so that fence is a second line of defence. The one between partitions is the first.

The simulation found no bug in the real code. The faults above were found with real processes: they lay in the sockets, or were
costs and not violations, or broke a rule that we had not thought to check.

## Rules for cuts and for workers that fail again

- A spare is paused or cut off: After a second, no checkpoint, move or recovery waits for it.
- Workers cannot reach each other, one way or both, but reach the coordinator: Recovery without the fewest workers that explain the cuts. This can take a second timeout. A spare gets work only once it has reached one that remains. If that leaves the run short-handed, it takes the other side if that has more.
- A worker drops out twice in a row, and is back at once: It rests as a spare for ten timeouts, and for longer each time, unless no other is left. The count went by address and process id, so a worker that was started again began at zero, and ten deaths aborted the run. A newcomer now inherits the count of the likest worker that has dropped out and not been replaced: the same process, else the same machine, else the same state folder. Counting by state folder alone would rest all workers of `--local` or of Slurm, which share one.
- A worker is heard from, but cannot end its earlier work: `status` names it after one timeout. After six the run goes on without it.
- Such a cut heals: The pairs that were cut are probed with full packets every quarter of the timeout, and more rarely if cuts recur. Workers that were left out take a share again at the next checkpoint.
- Several fail at once, or one fails during a recovery: Recovery again. If all copies of a part are gone, an older checkpoint or time zero is restored; if one comes back, or comes within reach again, the replay is cut short.

## Rules for full disks

- A worker's disk is full: A checkpoint is skipped, with a warning, if it would take the last sixteenth of the disk (at most 256 MB) or the room for eight epochs. A move waits for one that is stored. If its records cannot be stored twice, with no epoch of full length between, it is named and left out. If none is left, the run aborts.

- The output disk is full: The run freezes, `status` names the file, and it goes on when room is made. It aborts after `--join-timeout`, or at once if it is just starting or the disk reports the lack only on a sync, as NFS may. The results then end at the last whole epoch that fits, or are empty if the closing tables do not. Make room and resume.

## How a disk that hangs is found

The state folders and `committed/` are read and written at most 4 MB at a time, so on a slow disk calls still return. A disk
hangs if one call has not returned for six times `--failure-timeout`: a minute by default. A disk that is idle for one
timeout is given a small write, so that a hang shows even if it holds only a guest. `status` says `frozen` after one timeout.
Raise the timeout for storage that can stall for longer. A guest that looks up a file on another mount of the launching
machine waits for it without limit, as it would natively. After one timeout `status` and the log name the file, and a signal ends the run.
The launch passes over a mount that is silent for 2 s, unless the experiment or the command line names something there. Then it waits, and after one timeout
names the file, as `status` does once there is an output folder. A signal ends it within one timeout.

## Rules for rebuilding an output folder

| If | Then |
|---|---|
| The run's record, a manifest, a worker's part or a stored file is missing | It is named, and waited for until `--join-timeout`, or until all of `--machines` or `--local` are there. Without the record or the file `resume` then refuses. Other epochs are run again |
| A worker's disk fails or cannot be reached | It is named, left out, and asked again later. It keeps its state |
| A worker joins later with a longer history | The run goes on from that one |
| The run has passed that history by then, or is complete | The two are compared: the files read, drops, traced packets, finished flows and standard streams. If they differ the run fails, and both are kept |
| The folder still holds results | Only a run of the same [identity](../docs/commands.md#a-runs-identity) is taken |
| More than one run has had that path, or none | `resume` lists the runs, each with its name, its folder and its launch time, and takes none. Add `--run NAME`, which rebuilds that run under any path |
| Only a worker that joins late knows that another run has had the path | `resume` aborts and lists both. It goes on once `--run` names the one that it took |

## What `resume` may change

- It plans first. If it refuses, with status 2, the results and `committed/` are as they were. It never changes a sound epoch,
  so it may be killed at any point.
- It asks each worker that joins for [what the folder lacks](../docs/failures.md#if-the-output-folder-is-lost-or-old), also for a complete run.
- A damaged epoch of which no worker has a copy is run again, and the epochs after it are compared. Only when all match does the new one take its place.
- Once it can replace all that they show, it rebuilds every table while the run goes on. Until they have caught up, `summary.json`
  says `running`, with the counts that it had. After a power cut the tables may be incomplete until then, unless `summary.json` says that the run has ended.
- Files that no epoch wrote are kept. Unless the run was complete, those in a host's folder move to `set-aside-N/`, since lost epochs may have left them.
  So do those that have a name, or lie in a folder, that the program itself renamed or removed.
- A lock lets only one coordinator work on a folder, and a copy of a running one needs its own `--state`. A coordinator that wakes to find its folder removed or replaced writes nothing.
