# Warm cores, and a host's quota

**Problem.** On 64 rented machines the slowest of each window took four to six times the median, and [we had put that down to other tenants](calm-machines.md). Most of it was our own doing.

All figures are of virtual machines of four cores (EPYC), whose network passes through their own cores and their host's.

## Who takes the cores

Four pinned threads on each of 64 machines did one thing for 3 s, with no traffic. The share of their time that was stolen, in percent:

| The threads | Median machine | 75th percentile | 90th | Worst |
|---|---|---|---|---|
| Spin | 0.5 | 1.2 | 3.1 | 20 |
| Spin by `sched_yield`, by `pause`, on memory, or by futex hand-overs | 0.3 to 0.6 | 0.6 to 1.0 | 1.2 to 3.3 | 15 to 34 |
| **Spin, but sleep for 50 µs every 5 ms** | 0.6 | **5.9** | **16** | 44 |
| Touch fresh pages | 4.5 | 12 | 25 | 56 |

So only one or two machines in 64 lack real cores. A quarter are slow to give one back after it has halted, however briefly. Cores are lost one by one, and using fewer loses hardly less.

**Two wrong guesses of ours fell.** Spinning through the round had not kept the cores awake: they were still idle for up to 4% of the time, on locks and hand-overs, and whenever a wait made room for the tunnel.
And the probes of idle machines, which sleep between bursts, measured mostly their own waking. They called machines robbed by 1.1 that lost 0.005 while spinning, and runs of 64 started on 32 or 36.

## The quota

With no core halting, every machine lost 5 to 6.5% during an exchange of all with all, and 2% during a grid's. `perf` on 16 of them showed gaps of 5 to 13 ms, often on several cores at once.
On 13, over half of those gaps ended at the same phase of a period of 100 ms. That is a quota of four cores, in which the host counts its work for our frames. Each machine has its own phase, so among 64 nearly every round meets one that is frozen.

## Options

A program beside the workers kept some cores busy with threads of the idle class, and changed which every 2 s. The workers' own threads spun for 2 ms at most. 16,384 hosts, on all 64 with no shifts, in ms:

| Warm cores | A round | Mean compute | 90% have sent | The last |
|---|---|---|---|---|
| None | 63.9 | 8.7 | 25.2 | 52.8 |
| Two | 57.3 | 7.6 | 21.8 | 49.0 |
| Three | 47.7 | 7.0 | 18.4 | 40.9 |
| **All four** | **44.9** | 6.7 | 15.8 | 39.0 |
| All four, which nap for 4 ms when nothing else runs | 65.2 | 7.7 | 22.2 | 56.4 |
| Three, and only three threads (the next run) | 54.1 | 8.7 | 18.0 | 47.5 |

Against the long spin of before, single runs gave 29, 35 and 37 ms for 43, and with 65,536 hosts 70 for 95.

Three warm cores were better on the calm machines, and far worse on those that wake slowly. So **each machine decides for itself,** by what is stolen from it either way (`CoolingRule`).
In a run that allowed that for 5 s in every 10, a round took 25.7 ms with it and 28.9 without, over 1,220 windows each. Two thirds of the machines cooled for most of the time, and lost a third as much.

The price is that a run on separate virtual machines shows all their cores as busy, and `cpu_s` counts that. So does a machine that sits out, while it probes. Where many sit out, they take turns.
Nothing is warmed on real machines, under a quota that the worker can see, or if the worker leaves cores to others.

**The idle class did not give way as we had assumed.** It does so only within one control group or login session. A busy loop of another session got 1.46 s of 3, and the yielding idle thread beside it as much.
So each such thread now rests, for 0.1 s and up to 3, once it has lost its core for 40% of the time in which its worker slept (`GivingWay`). A worker's own guests cannot be told from a rival at any other time.
Beside a rival on each core, three workers' idle threads took 12 to 32% of their cores before, and 1 to 2% since. Machines that probe had also kept warm while a run held its dilation, or awaited its workers.

On 16 machines of eight cores, the training step's window took 12.3 ms beside plain idle spinners and 12.0 without. It already spun, and its machines were calm.
