# The training step on 32 cores

**Problem.** The step's first 25 ms cost 3.3 core-µs a packet and kept half of the cores busy, where a narrow copy on one core cost 0.9. A temporary build logged every task of the step on 16,384 NICs, on 32 virtual cores (Zen 5).
Other programs had a load of about 9 there.

| Phase | Hosts, ns an arrival | Switches, ns a hop | Hosts' share of tasks' time | Threads busy |
|---|---|---|---|---|
| The pipeline fills, 2 to 7 ms | 640 to 850 | 60 to 110 | 65% | 25 to 50% |
| The pipeline at a tenth of its sizes, most stages busy | 900 to 960 | 70 to 95 | 70% | 31 to 46% |
| All all-reduces at once | 470 | 43 | 90% | 88% |

In the pipeline a NIC has about four arrivals in a step, so the cost of visiting it counts most. The first epoch, in which programs start, took another 3 to 8 s.

## The lock, again

Whole switches leave no rack units, so a step of 2 µs has over 300 tasks of 50 to 200 µs. Each held the pool's lock for 7 µs, and the lock was taken for 70% of the time.
Nearly half of that ranked the 100 ready units, twice. A third read every unit's time to find one unit's horizon.

| Change | Its effect |
|---|---|
| Ready units wait on their home's desk, and a choice looks at the first of each | Choosing and waking: from 610 samples to under 230 |
| A horizon is found from a unit's sources, if they have run lately | From 610 samples to under 240 |
| Hosts that have long been idle are no load, and idle threads take waiting hosts sooner | Not timed by itself |
| A thread takes several short units at once, while all have plenty | Not timed: the machine's load was 67 by then |

With the first three, a task holds the lock for about 3 µs. In one pair of runs, beside a load of about 30, virtual ms 1.6 to 3.5 took 3.0 s in place of 4.2, and the threads were 51% busy in place of 42%.
**The target of 85% was not measured on a quiet machine.** On four cores, the reference on 1,024 hosts and an idle network took as long as before, within the noise of five pairs.

## A convoy at the start

A third of the all-reduce run's CPU was the kernel, waking and parking threads at the mutex of the translation cache. Hosts that start side by side all ask for the same code, and most only look it up.
With a spin lock the pipeline's first epoch took 3.1 to 4.5 s, on a busier machine, where it had taken 7.9 once. Threads still spin there for 3 core-seconds. Running one host ahead of the others should spare that, and was not tried.

## Together

The pipeline at a tenth of its sizes, up to 3.5 ms, alternating with c4d16ccd beside a load of about 20. The new build also has the NICs' shortcuts, [the switches' own](busy-ports.md), and quicker tables.

| Seconds, two seeds | Before | After |
|---|---|---|
| The first epoch | 6.5, 6.3 | 3.3, 3.3 |
| The other epochs | 5.0, 4.4 | 2.6, 2.6 |
| The whole run, without `verify` | 17.3, 16.3 | 9.0, 9.2 |
| Its CPU time | 152, 149 | 98, 102 |

## What is left

[Bands](bands.md) have since taken the lock and the tuner out of this case, and ended the convoy.

- The tuner takes a stall for work. On a shared machine it makes 400 to 580 units where 340 would do.
- A group has 8 of these hosts and a process 16, so two threads may want one process.
- A core that the hypervisor takes cannot be traded, since moving a thread waits for that core. Nor is the calling thread watched between two windows.
