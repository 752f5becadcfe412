# When hosts are cut by work, and the floor of small experiments

**Problem.** On 32 cores a dependent training step on 256 hosts gained only 1.16 times on release 0.2.0, and nothing in CPU time, though its hosts now share processes.

They did not share them for long. The step's load moves from one stage of the pipeline to the next, the tuner cut the hosts' groups by work each time, and packs that a cut divides are split and never join.
A log showed 52 to 57 regroupings and about 200 splits: nearly a process for each host, as in the release. Daily was first cut after 2 ms, which ended its rack units for good.

## What was tried

The variants are in 73b11306. Each ran three times in turn on an otherwise idle virtual machine of 32 cores, with seed 3391. Times are from launch to verified.
The machine's host was busy during the step's first round, which took 6.3 to 14.0 s and is left out.

| The step | Wall, s | CPU, s |
|---|---|---|
| As it was | 8.84, 5.75 | 220, 155 |
| **Hosts are never cut** | 4.37, 4.44 | 114, 119 |
| That, with groups of whole packs that stay fine | 4.51, 4.31 | 121, 114 |
| That, with fine groups, no trading of cores and 32 pauses in a spin | 4.25, 4.39 | 112, 116 |
| That, with 16 groups for each stage of switches, not 8 | 6.69, 6.26 | 178, 169 |
| That, with 16 rack units | 5.83, 5.88 | 84, 83 |
| That, on 16 cores, which also gives rack units | 5.83, 5.80 | 80, 80 |

| 20 ms of daily | Wall, s | CPU, s |
|---|---|---|
| 16 cores, as it was | 3.26, 3.33, 3.74 | 46, 47, 52 |
| **Hosts are never cut** | 3.12, 3.14, 3.16 | 44, 45, 45 |
| That, with 4, 5 or 10 groups for each stage of switches, no trading, or more pauses | 2.99 to 3.39 | 42 to 48 |
| 32 cores, as it was | 4.45, 4.46, 4.81 | 123, 124, 131 |
| Never cut, with 20 rack units | 3.17, 3.22, 3.29 | 62, 61, 65 |

## The rule

Never cutting would leave a load on a few racks of a large network to a few threads. So a group of hosts is still hot with 1.5 times a thread's share, but only beyond what the tasks cost that a cut makes,
by the tuner's own 8 µs each. With rack units, which a cut may end, it needs twice the share. Workers whose groups are not coupled keep the old rule, which was not measured here.

## Against the release

Another sitting, with 87a34649, the release's guests and seed 60217. Each case had one digest throughout. Wall seconds, three times in turn:

| | Release | The old rule | The new rule | A variant of that | Gain of what is kept |
|---|---|---|---|---|---|
| The step | 6.27, 6.17, 6.27 | 5.76, 5.26, 5.57 | 4.68, 4.20, 4.25 | Fewer groups sooner: 3.81, 3.76, 3.73 | 1.67 |
| Daily, 16 cores | 5.21, 5.09, 5.49 | | 2.77, 2.78, 3.00 | | 1.87 |
| Daily, 32 cores | 4.66, 4.67, 4.56 | | 3.12, 3.31, 3.38 | Rack units: 2.80, 3.00, 3.01 | 1.41 |
| `rpcs` | 9.30, 9.34, 9.13 | | 6.85, 6.64, 6.59 | Drafts apart: 6.56, 6.40, 6.33 | 1.40 |
| One busy pod of 16 | | 2.44, 2.36, 2.28 | 2.37, 2.15, 2.41 | | |
| Two busy racks of 256 | | 1.73, 1.76, 1.75 | 1.73, 1.64, 1.67 | | |

- **Fewer groups sooner** regroups once that spares a sixth of the tasks, and not a half. It was timed only on the step, so it is kept only for runs like that: coupled, without rack units, and on more than 16 threads.
  Daily on 32 cores and the two uneven loads are such runs too, and were not timed with it.
  At first it counted the groups that existed. A cut by work leaves idle hosts in more groups than were asked for, so a simulated steady load on two racks of 256 was regrouped without end. It now counts at most those that were asked for.
- **Rack units for fewer racks than threads** gain daily 9% and lose the step 33%, so they are not kept.
- **Drafts apart** makes the hosts' lists in 64 folders, to spare the lock of one. It gains 4%, but leaves folders among the blobs, and is not kept. Never flushing the results would gain 0.1 s more.

So each target of 2 is **missed**.

## The floor

From one profile of each, without cuts. Work is all but spinning and idle time, and the floor is that spread evenly over the cores, with no launch, end or waiting.

| | Cores | Core-seconds: hosts | Worker | Kernel | Spinning | Idle | Floor, s |
|---|---|---|---|---|---|---|---|
| The step | 32 | 41.2 | 19.9 | 7.9 | 47.4 | 22.2 | 2.2 |
| Daily | 16 | 14.5 | 9.0 | 3.8 | 17.3 | 5.6 | 1.7 |
| `rpcs` | 32 | 76.3 | 32.3 | 20.2 | 2.9 | 61.6 | 4.0 |

All three floors lie below half the release's time, so they do not show that 2 is out of reach. For `rpcs` that would leave 0.2 s for launch and end, after 0.45 for `verify`.

The step has some 15,000 passes of 4 µs, of about 260 µs each. Even in its all-reduce, where all hosts are equally busy, 11 or 12 of the 32 cores spin.
Forty more tasks in a pass cost 140 µs, or 3.5 µs each. At that rate its 72 tasks fill a pass, so the pool's one lock is probably the next limit. A pool without that lock was not built.
