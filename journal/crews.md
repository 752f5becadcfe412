# Threads that cannot help

**Problem.** A sparse run of TCP requests on 1,155 hosts was 1.08 times as fast on seven threads as on one, for 3.9 times the CPU. The target was 1.3 times the CPU, and no slower.
**It is no slower, but a run of 10 s takes 1.4 to 1.5 times the CPU.**

By the profile, 64% of all samples were in the pool's spin, and threads had a task 14% of the time: one thread's worth. There were two causes.

- A lone worker spun for 200 ms after each task, as one among others does to be ready for a round. It has no rounds.
- Hosts with over 5 µs of work went to their home thread, even if the thread that had made them ready was free. So one chain of tasks wandered over all cores, and each was woken often enough to spin for ever.

## What was tried

One run each on a busy machine, of 2 s of those requests. One thread took 5.3 s, and 6.3 s of CPU.

| Design | Wall, s | CPU, s |
|---|---|---|
| Before | 4.5 | 25.2 |
| A thread spins only for as long as it has worked, and a sleeper is woken for 40 µs of work | 5.1 | 14.4 |
| For 100 µs; for 200 | 4.2; 3.9 | 12.2; 11.0 |
| For 100 µs, and it spins for 0.3 of its work | 4.3 | 9.2 |
| **A crew** | 5.3, under `perf` | 9.9 |

I had expected the local rules to gather the chain on one thread. They did not, and the one with the least CPU took the service of [sparse-runs.md](sparse-runs.md) from 3.6 s to 8.3, in its one run.

## The crew

`engine/crew.hpp` divides the work by its span, the length of its critical path. That ratio is 1.2 for these requests, 2.25 for the service, and over 10 for 1,024 hosts of the reference on seven threads.
Homes and helpers come from the first few threads, and the others sleep.

With two threads for each that would be busy beside the span, the service took 3.2 to 3.8 s in its epochs, against 2.9 to 3.2 for be98bc9b. With four it is level.

The span is reckoned from tasks' usual costs, which say nothing of hosts that suddenly compute for seconds. So one thread looks in every 10 ms, and calls all the others if tasks wait behind one that is so long overdue.
With four such bursts on 512 hosts, seven threads took 4.9 and 5.3 s, against 4.7 and 4.8 before, and 20.7 on one thread.

Workers among others keep all their threads, and [bands](bands.md) keep their own rule. Tests with jitter change the crew's size at random.

## Figures

Alternating with be98bc9b on 32 quiet cores of an EPYC, without `verify`. The first two rows have the settings of `requests-on-7` and `requests-on-1` in `bench/cases.py`, but with the default buffers and full uplinks.

| Case | be98bc9b: wall, s | CPU, s | Now: wall, s | CPU, s |
|---|---|---|---|---|
| The requests, on seven threads | 14.1, 14.3, 16.4 | 59, 58, 67 | 13.5, 14.2, 13.1 | 27, 29, 26 |
| On one | | | 17.0, 17.1, 15.9 | 19, 19, 18 |
| Five times their load for 0.5 s, on seven | 2.9, 3.1, 3.2 | 14, 16, 16 | 2.8, 2.9, 2.9 | 13, 13, 13 |
| The service, on seven | 3.0, 3.0, 3.7 | 15, 15, 18 | 3.0, 3.0, 3.0 | 9, 14, 9 |
| 10 ms of the training step, on 32 | 8.0, 8.5, 8.0 | 118, 130, 121 | 8.5, 8.7, 8.1 | 130, 131, 120 |

The step was 1 to 6% slower in these three rounds, and in three earlier ones 3% slower, 4% faster and 25% slower. That is not resolved. The reference is [level](cost-of-model-15.md).

## What stands in the way

Samples by thread and second, of one run of 6 s on a busy machine, show one thread alone at work after the start. All seven work and spin during the start, whose ratio is 3 to 6.
That buys wall time, and is a fixed cost, so a longer run should come nearer to one thread's CPU. None was timed.
