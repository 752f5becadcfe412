# The standby

The loss of the coordinator's machine needed a person: workers knew one address, and only `resume` made a new
coordinator. The machines often share no storage, so no lease on a disk can decide who goes on. The workers decide.

## A library for the vote?

Weighed from what is generally known of them; none was built or measured.

| Choice | Why not |
|---|---|
| NuRaft, braft or Canonical's raft, with the workers as members | Any member may lead, and holds the log, but here only two parties have a folder, and they must not vote. Raft trusts a member's disk to remember its vote, and ours come back old or empty. It changes members one at a time, each with a round among all, and we have up to a thousand that come and go in batches |
| etcd or ZooKeeper, for a lease | Three more servers that must outlive the machines, where a worker is promised to need one file. A lease is also a timer that decides what is true |
| One vote between two known parties (chosen) | There is no log to agree on, since manifests already form a chain. What is left is counting, which runs in the seeded simulation |

## Why it is safe

This was written before the code.

A **pact** is a random number and a set of voters. A voter is one life of a worker's process, with a random name, and
keeps its votes in memory. A process that restarts is another voter, so no disk, old or empty, can make one vote twice.

1. A voter votes at most once on a pact. So at most one of the two parties wins it: the standby with more than half, or the coordinator with half.
2. The standby holds one pact, the last that it was sent, and takes over only by winning that.
3. The coordinator is bound by each pact from before it sends it, until it has won it, or the same standby has
   accepted a later one or resigned. So any pact that a standby can still win binds the coordinator. "The same standby" means the
   same locked folder, and no copy of it, so that an earlier process there is known to be dead.
4. A pact is sent only when the standby has all commits. While any pact binds the coordinator, it commits only what the
   standby has confirmed as durable. So a standby that wins holds every commit that was shown.
5. A standby that has won confirms nothing and accepts no pact. By 1 and 3 the old coordinator stays bound for ever, and
   by 4 it commits nothing that the standby lacks.

No clock appears in that. Clocks only keep *uncommitted* work from going on twice: the coordinator gives up its standby
after half the failure timeout, orders no epoch until it has won, and renews no lease. A worker
votes for the standby only once it has lost the coordinator, which in a silence takes the whole timeout.

The **term** is not needed for 1 to 5. It keeps an old coordinator from pruning, forgetting or dismissing, and tells it to
stand down. So it is stored without waiting, and a worker that has lost it learns it again. A connection is ordered, so
the term is sent once on it and covers all later messages. A takeover adds two and a `resume` one, so that a standby which
wins just as a supervisor restarts the coordinator prevails. A `resume` is a person's decision and takes no vote, but
first asks the other party's address whether the run is going on there.

## What the simulation found

In 15,000 schedules no commit was lost or made twice, but four broke "time never advances on both sides". In one, a paused
coordinator woke and ordered an epoch, since it counts no silence while it stands still. It now orders work only while a beat
that it sent within half the timeout has come back. In the other three a paused worker woke and read an order from before
the takeover. Nothing on the coordinator's side can prevent that, and the epoch is never committed, so the check now counts
only orders that were given after a successor's work had begun. That was wrong: [a lease](bugs/paused-worker-runs-old-order.md) prevents it.

## Measured

From the fault to new progress, in `tests/faults/test_standby.py` with a timeout of 4 s, on four cores of a machine with a
load of 60 to 100. Each figure is one run.

| Fault | Seconds |
|---|---|
| The coordinator and one of three workers are killed | 1.8, 1.8 |
| The same, silently | 6.3, 6.2 |
| The coordinator is paused | 5.4 |
| It is cut off with one worker | 7.3 |

Where a worker is missing, one of those seconds is the usual wait before a run goes on short-handed.
With the default timeout of 10 s, the daily experiment on three workers took 15.3 s from a pause of the coordinator. What
mirroring costs an undisturbed run has not been measured.

## Choices on the way

- **The standby commits first.** If a worker fails just then, the coordinator makes another epoch of that number, and the
  standby sets its own aside. Two phases would avoid that, but `resume` on the standby's folder would lack the last commit.
- **The standby dials the workers** for their votes, and opens its own port to them only when it has won. If workers
  joined it to vote, one that had lost could hold them.
- **A tie is not final.** When the two meet again, a new pact releases the coordinator.
- **Unread files.** A date proves nothing about another machine's file. So the coordinator pins the experiment's folder
  into a reserve, which counts for the run's identity only where a guest asks.

## The rules in full

A coordinator that has completed the run waits `--failure-timeout` for a standby that has fallen silent. One that is out of touch
for longer cannot know of the end, and aborts after `--join-timeout`. If its folder already tells how the run ended, it leaves that as it is.
One whose folder holds the complete run follows no coordinator, and exits with 0 when it meets one of that run. One whose folder holds a
program's crash report does the same, and exits with 1.

A takeover or a `resume` raises the run's *term*. Workers store it and obey no lower one. A coordinator that sees a
higher one asks all who might hold it. It stands down if one does, or if its own standby may have won. Otherwise it raises its own term and goes on.

A worker's clock moves only under a *lease*, which each heartbeat renews for the failure timeout, or for twice the round trip if that is longer.
Unless every worker has voted for it, the standby waits until the leases have run out. So a worker that was paused through a takeover does not run on when it wakes.

The standby is known by its folder, also after a reboot. With a copy or an empty disk it must wait, since it cannot show that it never took over.

The standby gets the programs, their libraries, all that guests have read, and a reserve: the experiment's folder and
what `show` lists, and the system's commands that their scripts or the arguments name, all with their links and libraries. That holds up to 10,000 entries, and 256 MiB or a quarter of the
disk's free room, smallest files first. The reserve also has the hashes of the smallest 128 MiB of the software that the launch notes.
