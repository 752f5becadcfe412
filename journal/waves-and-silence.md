# Waves of failures, and silence

## The problem

Measured on abcc1e7c with 32 workers and 256 busy hosts:

- Sixteen different workers that died, one a second, aborted the run. Its attempts were counted together, whoever had failed.
- Two a second sent it back to time zero. Lost copies were made again only after a restore had succeeded, and each roll call cancelled them.
- With three copies at fixed steps round the ring, 100 random losses among 1,000 took some part's last copy in 60% of draws.
- A silent machine cost 10.6 s before anything was done, and a kill 4 s in all.

## When to give up

| Count | Verdict |
|---|---|
| All failures since the last progress | The old rule |
| For each element, the failures of workers that held it | Built first. A scripted wave of 16 that takes the last partition each time aborted at the 6th kill, since without spares the last partition keeps its elements. |
| That, and work that has failed twice goes to a worker drawn by lot | Still aborted, at the 6th or 15th kill: shares shift as workers go, so some element is hit four times by chance. |
| For each element, failures **in a row**, with the lot | Chosen. Two faults that take turns would never add up, so 12 failures and two for each worker still end the run. |

## Where the copies lie

A checkpoint is lost with all holders of any one part. Fixed steps give 1,000 different sets of holders, and groups that share no member give a third to a fifth of that.

| 100 of 1,000 lost: draws that keep the checkpoint | |
|---|---|
| Three copies at fixed steps | 40% |
| Groups of three; of four (computed) | 72%; 97.7% |
| Groups of five (9,975 of 10,000 draws in the unit test) | 99.8% |

So the number of copies follows the size: three up to 64 workers, four up to 320, and five beyond. The spacing of checkpoints counts each copy's cost, so a large run takes them more rarely, and is no slower
by that model. It was not timed at that size. Two ideas were left on paper. Four copies, with the two kept checkpoints in different groups, would do, but pages that last would be stored seven times.
An erasure code saves disk, but no longer lets a worker read just its elements from one holder.

## Copies first

At a loss the coordinator orders the missing copies at once, from its memory of who holds what. The restore still goes by the roll call alone. Before each further roll call it orders again those copies
that are under way, and a depot that is already making one only changes its incarnation. So no message changed and the fence is as it was. Copies from a source that is gone or silent are not ordered again, and so are cancelled.

## What a further loss keeps

A worker keeps the chunks and pages that it has fetched until the run gets further, checks what it left on its disk, and fetches only elements that are new to it. Its gain alone was not timed: here a whole restore takes 0.2 s.

Keeping the restored hosts and the connections was not built. Each further loss gives some worker a share that it must restore, and all wait for that one, so on separate machines it would shorten nothing.

## Silence

Waiting until the wait equals the cost of going on loses at most twice what foresight would. That cost is the last restore, and the epochs since the newest checkpoint that can be had without the silent workers.

- The least wait is 2.6 s: a pause of 2 s, and the timeout's slack. It grows to a fifth of a longer `--failure-timeout`, since whoever raises that expects long stalls.
- The silent worker stays in the pool until the timeout, so the standby's leases hold as before. The roll call that waits in its socket fences it.
- A run that goes on short-handed skips its second of patience, which it has just spent.
- Work that has failed since the last progress gets the whole timeout. Otherwise a share that makes any machine swap for 5 s, which used to be ridden out, would abort the run.

## Measured

`bench/failing_machines.py --workers 32 --hosts 256`, with the release's guest, on four cores of a machine whose load was 15 to 53 on 32. Each figure is one run. The first of each row alternated with the release,
and the others came ten minutes later. The builds differ in more than this work. The first row is the gain of the rule for silence, and the others are that of the rest together.

| Case | abcc1e7c | Now | Target |
|---|---|---|---|
| One falls silent every 14 s: progress | 9% | 70, 64%; without spares at the start 64% | 60% |
| 16 killed, one a second, with spares: lost | Aborts | 18.9 s | 32 s |
| Without spares | Aborts | 18.9 s | 32 s |
| Two a second, with spares | Aborts | 10.6 s; with only four 10.4 s | 16 s |
| Without spares | 12.4 s, from time zero four times | 9.7 s; with a standby 8.9 s | 16 s |

None of those runs of today's build went back to time zero. Two more, on two overloaded cores and struck 3 s after their start, did: 8 times under a wave of 16 kills, and twice under three silences.
They probably had no checkpoint yet, which was not checked. Both were followed to their ends, and had the undisturbed digest.

A calm run on four local workers took 45, 38, 34 and 37 s of CPU, against the release's 37, 41, 47 and 38. The noise hides a change of 2%.

## The rules in full

Time freezes as soon as a worker falls silent, or at the end of the epoch if it sits out. After a second, a spare gets ready for its share, and others copy the checkpoint's parts that it held.
The run goes on without it once the wait has lasted as long as the restore and the replay would. So with a checkpoint 3 s old and a restore of 1 s, a machine that loses power is waited for 4 s.
If it wakes, whatever it says about its old share is refused, and it is a spare. It counts as failed only after `--failure-timeout`.

A pause of 2 s is always ridden out, and so is one of a fifth of the timeout. One that ends a second before the timeout is ridden out too if:

- `--on-failure abort` is given, or no other worker is left;
- only the links between workers are cut, or it is the coordinator that is silent;
- the same work has failed since the last progress, as it may be what stalls its machines.

The copies that a lost machine held are made again from the moment of its loss. If another is lost meanwhile, that goes on, and each worker keeps what it has fetched of the checkpoint.

A worker that was left out as unfit is tried again after ten timeouts, and four times as long each further time, or as soon as more workers make its share smaller.
Failures of different work abort a run only after 12, and two for each worker.

Later the parts in which this work lies were timed by themselves: 8 ms of `fattree-320.yaml` on four workers with state folders of their own, side by side with the release on the same four cores, twice.

| Seconds of CPU | abcc1e7c | Now |
|---|---|---|
| The coordinator | 0.58, 0.64 | 0.61, 0.63 |
| The workers' threads that store, copy and talk to it | 0.94, 1.05 | 0.81, 0.94 |
| Checkpoints' pauses, on all four | 0.8, 1.4 | 0.8, 1.3 |
| The whole run | 31, 36 | 35, 49 |

So those parts have not grown, where 2% would be 0.6 s. The whole differs in the partitions' threads, which spin while they wait, on cores that two runs and others shared. Its wall time was 17.3 and 23.7 s against 16.9 and 23.2.
Above 64 workers there are more copies, and that was not timed.

## Losing a worker that sits out

It still costs a recovery, though it holds no state. To ride that out, the coordinator would have to commit epochs that lack its segment, name another keeper within an incarnation, and have the team's carrier survive a dead peer,
also in a shift. Each of those is an invariant that commits rest on, and the gain is one recovery of 2 to 4 s for each such loss. It was not built.
