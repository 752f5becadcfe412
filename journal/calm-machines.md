# Running on the calm machines

**The questions, which one machine cannot answer.** [A quarter of 64 machines lose their cores to the hypervisor](sixty-four-machines.md), and a machine that is idle loses nothing.

1. Does a light probe on an idle machine foretell how it will fare under load? For how long does a machine stay calm, or robbed?
2. With machines chosen by that, what do 64 gain over 16?
3. Do a wave, a power cut and a partition leave the undisturbed digest on separate machines, while some sit out?

The machines had four virtual cores, were 2 or 3 ms apart through tunnels that use those cores, and shared their hosts with other tenants. Each sitting had other machines, so compare only within a table.

## What an idle machine can tell

A bare program ran bursts of 10 ms on all cores of 64 machines, in cycles of 17 s: idle, light probes, and 8 s of load at half duty. Under load a burst's lateness followed the stolen time (rank correlation 0.997).
There are no two kinds of machine: the loss runs smoothly from 0 to 2.6 cores.

| What foretells the next 8 s of load | Rank correlation |
|---|---|
| Steal with ten wake-ups a second on one core | 0.66 |
| With 0.2 ms of work on each core every 20 ms | 0.74 |
| **With 10 ms on each core every 100 ms** | **0.79** |
| The same load, 17 s earlier; 68 s earlier | 0.63; 0.44 |

So a fresh probe knows more than the last spell of work, and about half of a loss lasts. The forecast is half a mean over 1.5 s, and half one over 20 s. Milliseconds until the last of a team has done 10 ms of work, drawn from those records:

| Team | At random | By the probe | By the last load | With foresight |
|---|---|---|---|---|
| 16 | 34 | 13 | 18 | 12 |
| 32 | 38 | 22 | 25 | 15 |
| 48 | 44 | 30 | 32 | 22 |
| 64 | 49 | | | |

With *x* the time that each member loses over the time that it runs, the delay is 18 ms × (Σ*x*²)^0.35, within 15%. That is the `Selector`'s fit. That it grows with the root of the work rests on only two lengths of burst.

## Sitting out

| Option | Verdict |
|---|---|
| A move, as before | A checkpoint and a restore of everybody, and the machine is then a spare that nobody watches |
| Workers change partitions within an incarnation | Commits, keepers and copies would all depend on the epoch. Not built. |
| Schedules, reductions and censuses over a subset | Every loop over peers would have to know. Not built. |
| **All keep their partitions, and the team has a carrier of its own** | Kept. Rounds see a plain run of fewer, and commits one of all. |

The price is that each epoch's end still waits for those that sit out, and that losing one costs a recovery. One whose disk or link keeps holding up the rest is left out by a move.

## A shift

We had blamed the repacking of switches. That was wrong: it takes 10 to 50 ms, or 200 with 65,536 hosts. The time goes to the hosts that move, which weigh 55 to 70 kB each. In ms:

| | Draining | Saving | Letters | Starting hosts | Engines | All |
|---|---|---|---|---|---|---|
| The reference: four pods swap machines | 20 | 50 | 245 | 80 | 30 | 460 |
| 65,536 hosts: three robbed machines give up five pods each | 45 | 260 | 2,400 | 600 | 300 | 4,050 |

Afterwards the bodies' codecs learn afresh, which sends about 6 MB more from each machine. Letters between machines are now packed by Zstandard: 10.4 MB for 256 hosts in place of 16.0, for 92 ms of one core.
Hosts start before the barrier. Neither change was timed on separate machines. Copying hosts while they still run, and keeping the codecs, are the next things to try. A shift with fresh RDMA payloads was not looked at.

## What went wrong

- **One speed reading of 10 ms** gave one of 33 machines three pods and others one. The mean of the probes gave 60 of 64 the same capacity. But it foretells little: under load calm machines still differed by 1.7 times. So the team and its shares follow what each has shown.
- **A run's start and its checkpoints look like robbery,** to all members at once, and one team shrank from 39 to 29 for it. Gauges now skip a placement's first epoch, and what even the calmest members lose is taken off.
- **Booking all unexplained waiting as a round's fixed price** made teams too small. The slowest took 1.9 times the mean on 29 machines and on 43, so it is booked as work.
- **The fit understates one badly robbed member.** With *x* = 2, rounds took 270 ms for 65, and the shift came 25 s late. The measured waits for robbed members now count where they are longer.
- **Other shares came first** for a worker that had lost its core, and put the real remedy off by 6 s. They now wait while another team is earning.
- **A shift was guessed at 0.13 s and took 0.65,** so one was made that gained nothing. Separate machines now have a guess of their own.
- **A checkpoint paused a run for 0.16 s, but its copies cost the next epochs 2.6 s.** That now counts in their spacing, up to a minute. Its gain was not timed.

## Results

Dilation over the second half of a cut, with shifts and checkpoints, and the release's guest. The four sets of 16 are the same 64 machines, side by side. They may leave some out too. The builds also have [the cheaper rounds](inside-a-round.md), but for the first sitting.

| Sitting | Case | On 64 (the team) | On each 16 | Gain over their mean |
|---|---|---|---|---|
| 1: the first draft | 16,384 hosts, causal, 8 ms | 2,101 (33) | 3,822; 3,323; 3,370; 4,072 | 1.74 |
| | The reference, causal | 1,222 (16) | | |
| | 65,536 hosts, stopped at 3.8 ms | 14,450 (43) | | |
| 2: a later draft | 65,536 hosts, 8 ms | 4,526 (54); 7,370 over the whole | | |
| 3: 382cd679 | 16,384 hosts, causal, 14 ms | 1,977 (64) | 2,867; 3,011; 3,472; 2,870 | **1.55** |
| | The reference, causal | 1,239 (16) | 1,139; 1,294; 1,283; 1,242 | **1.00** |
| | The reference, strict | 3,331 (16) | 3,525; 3,773; 3,989; 3,759 | **1.13** |
| 4: 382cd679 | 65,536 hosts, 4 ms | 5,772 (42) | | |

In the fourth, abcc1e7c took 67 s for the first 2.24 ms on the same machines, and this build 12.9 s: **0.19, in one pair.** That was the release's worst sitting: it had 7,500 to 18,000 in earlier ones.
Members computed for 42% of the time there, and 46% in the second. In the first, most of each round was a wait that we did not trace, and it did not come back.
The third's runs of one case had one digest, and verified. Its second seed on 64, and its runs of 65,536 hosts and of the release, were lost with the coordinator's files.

**Twice as fast is missed.** The third sitting was calm enough for all 64 to start, and each window's slowest then took 15.3 ms against a mean of 5.9. Whole pods allow 32 machines or 64, and nothing useful between.

**Faults.** In the third sitting, the run of 16,384 hosts lost six workers in 5 s, then one machine's power, and then six machines behind a partition for 14 s. It recovered six times, verified, and had the undisturbed digest, after 73 s for 36.
Some sat out only in its second incarnation. The next loss came before any epoch had shown their memory, so it went on with all.

**One worker of four loses its core,** by `bench/slow_machine.py`: how many times slower 5 s are, from 5 s after the fault. Three workers cannot do better than about 1.33.

| It keeps | A draft, on a quieter machine | 382cd679 | Before, alternating with that |
|---|---|---|---|
| A third | 1.45 | 1.32; 1.95 | 1.37; 1.68 |
| A quarter | 1.43 | 0.74; 0.82 | 1.59; 2.01 |
| 10 ms in 40 | 1.65 | | |

These are poor figures: the machine's load was 30 to 80, and an undisturbed run gave 0.51. What they do show is that the worker sits out about 3 s after the fault. Of two runs on 16 workers, one gave 1.07 at a load of 83, and one committed nothing in 20 s, for a reason that we did not find.
