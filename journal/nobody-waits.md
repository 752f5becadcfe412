# Shifts, and one rule for slow machines

**Problem.** Among 64 machines one always took two to five times the mean, and a run of 33 s moved nothing. Any move was a checkpoint, a roll call and a restore of everybody:
4.6 s on 16 machines. Three watchers (the rebalancer, the laggard watch and the sizer's straggler) each wanted several such costs of evidence, and all saw compute alone.

## A shift

| Option | Verdict |
|---|---|
| A new incarnation in which unchanged workers keep their hosts | Still waits for every disk, a commit and a roll call. Not built. |
| The two ends restore themselves whole, in memory | The slow machine would do the most work. Not built. |
| One more pool of hosts for each arrival | Each has its own staging and translations, and they add up. Not built. |
| **Letters between two epochs, and a pool that drops and adds hosts** | Kept. Nothing is stored, so a failure during one is like any other. |

Hosts, threads and connections stay. The engine, the boundary and the bodies' codecs depend on who owns what, so every partition still repacks its switches and the packets under way.
That is the next thing to save. With 128 hosts a worker, the epoch that ended in a shift off a quarter of a core took 0.28 to 0.63 s, of which at least 0.05 was emulation. It was not timed on separate machines by itself.

## Who holds up the rest

Sums of waiting cannot tell: behind a slow link all wait alike, and a paused worker's own waits are the longest. So each notice of a round names the partition that it had to wait for,
through any relays, and each worker charges its wait to that one. The coordinator adds the time in which a full pipeline of commits lacks only one worker's records.

## The rule

Each remedy (other shares, a spare, going on without) is credited with what it would have saved, and is taken once that pays. What went wrong on the way:

- **The expected maximum of [the first rebalancer](placement.md) never paid on 64 machines.** In a model with a fifth of scatter it predicted that even shares would be slower. A plain discount replaced it, and that model then gains over 1.3 times in 30 s.
- **The upper median of two** made the slow machine the usual one, so it never gave way.
- **One laggard at a time** was too few: [a quarter of the machines stall](sixty-four-machines.md), and each holds a small part of the blame. Their credits now pay for one move together.
- **Waiting for the worker that holds the pace** counted as its stalls, until one stall of a disk released the credit.
- **Leaving out with no spare was too eager.** A few pauses of 2 s did it, and on a crowded machine 16 workers became 12. A link, a disk, or a worker that shares its machine must now stall eight epochs in a row.
  That costs a paused local worker about 9 s, and `bench/far_machines`, whose workers share a machine, no longer shows many leaving at once.
- **A slow disk** was noticed only once the workers stood still, and the run had made no new progress 20 s later. It now counts from the last epoch for which there is room.

A machine with a choked link or disk would be slow to give up its state, so the run goes back to its last checkpoint. With 10 Mb/s that took 5.7 s, nearly all replay.

## Measured

`bench/slow_machine.py`, with four one-thread workers on four cores of a machine whose load was 11 to 38. Each figure is one run: how many times slower 5 s are than 5 s before the fault. Calm timings differ by about 10%.
The old build is c4d16ccd, with its own guest.

| One worker has | From | Old | New | Target |
|---|---|---|---|---|
| 10 Mb/s, beside a spare | 15 s | 11.1 | 0.91 | 1.15 |
| Syncs of 1 s, beside a spare | 15 s | 1.84 (not all its threads were delayed) | 0.93, 1.00 | 1.15 |
| A flapping link, beside a spare | 15 s | | 1.11; an earlier build 1.26, through the rule for silence | 1.15 |
| A third of its core | 5 s | 2.79 | **2.70**; 2.58 from 7 s | 1.15 |
| A quarter | 5 s | 5.53 | **3.58**; 2.48 from 14 s; an earlier build 1.4 | 1.15 |
| Pauses for 30 ms in 40 | 5 s | 4.80 | **5.39**; 1.56 from 14 s | 1.15 |

**The target for a lost core was missed,** and [such a worker now sits out](calm-machines.md). Four workers cannot do better than 1.2 by shares, or about 1.33 without the slow one. But the larger loss is that a worker loses its core mostly while it waits for a round.
Its compute then looks nearly normal (0.66 s against 0.61 in one epoch), so nothing shifts, and it is never or only late left out. The kernel's count of the time that its threads stood ready,
and a virtual machine's steal, would show that within one epoch. Sixteen workers need sixteen cores, and were not timed.

## The rules in full

A round lasts as long as its slowest machine, and a machine whose cores are often taken from it is late however small its share. So each of three or more workers measures what its threads lose:
to the hypervisor, in the queue behind other programs, and while it is stopped. One that is idle probes up to four cores for a tenth of the time.

The *team* is the workers that are in the rounds. The others *sit out*: they own nothing, but keep copies of checkpoints and end each epoch with the team, so losing one is a failure like any other.
On separate machines the run starts on the calmest, and on as many as should be fastest, but on a quarter at least. If those may have run out of memory, it starts again on all.
`events.log` says who is in the team, and in `partitions.csv` the others have no `windows`.

After each epoch the run reckons what four remedies would have saved. It takes one once that would have paid for it, if enough of the run is left to pay twice more.

| Remedy | When | What it takes |
|---|---|---|
| Another team | Members lose their cores, others are calmer or faster, or another number would be faster. A worker that shares its machine must lose six times as much as its siblings. | A shift, as below. It took 0.5 s for 256 hosts a machine, and 4 s for 1,280, over links of 50 MB/s. |
| Other shares | Some machines compute for longer than the others | A *shift*: pods, racks or hosts go straight from worker to worker between two epochs. All other hosts and all connections stay. The window stays too, so whole pods stay whole. |
| A spare takes over | A machine is 1.6 times as slow as it claims, or its link or disk keeps the others waiting for 30% of the time | A checkpoint and a restore. If the link or disk is at fault, the run goes back to its last checkpoint instead, unless that is over 30 s old. |
| The others go on without it | The same, if there is no spare and they are faster alone. A link, a disk, or a worker that shares its machine with others must have done so in eight epochs in a row, and for 5 s. | The same. Up to a third of the machines go at once. |

For example, one of four workers begins to compute four times as slowly. About two seconds later, `events.log` says `the load is uneven, so elements move`, and the others have most of its hosts.
They go back when the worker recovers. A machine that was left out is tried again after 40 times what the restore cost, and four times as late each further time.
