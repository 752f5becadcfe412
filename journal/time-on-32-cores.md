# Where the time goes on 32 cores

Virtual machines of 32 cores (AMD EPYC without AVX-512) that ran nothing else. Laboratory builds marked each phase and summed the threads' tasks. Each build had its own guests, and every run verified.
*Busy* is the time in tasks over all 32 cores, with a task's mail and without spinning. With one machine there is no last machine: its long tail is the last flows.

## The reference

8e8d1eda alternated with abcc1e7c, with seed 33419. It has [the new rule for trades](trading-cores.md), [shorter hops](cheaper-hops.md), and a quicker end of the run.

| Seconds from launch to exit | abcc1e7c | Now | Gain of medians |
|---|---|---|---|
| `reference-10ms`, with 0.1 or 0.2 core-seconds stolen | 8.94, 8.63; 9.12, 9.04; 8.86, 9.02 | 8.77, 8.71; 8.51, 8.64; 8.61, 8.18, 8.40 | **1.04,** and 1.05 with `verify` |
| `reference`, with the stolen core-seconds | 82.9 (8.9); 76.7 (1.7) | 79.0 (1.4); 76.2 (1.1) | Level |

**The target of 1.1 is missed.** In the sitting before, without the quicker end, the cut was level too.

| Seconds | The whole, two runs | The cut, one run |
|---|---|---|
| Launch | 0.36, 0.33 | 0.22 |
| Racks: hosts, guests and their ToRs | 63.2, 60.3 | 5.81 |
| Other switches | 5.8, 5.6 | 0.58 |
| Threads wait, or choose a task, before the last flows | 4.3, 4.7 | 0.52 |
| The same during the last flows | 0.3, 0.3 | 0.25 |
| Checkpoints, and the checks after epochs | 2.9, 2.7 | 0.21 |
| Closing epochs | 1.1, 1.1 | 0.11 |
| From the last epoch to the exit | 1.1, 1.0 | 0.71 |
| **All** | **79.0, 76.2** | **8.40** |
| Busy | 88%, 87% | 77% |

**The limit.** [A packet's floor](packet-cost.md#the-roofline) is 1.65 core-µs on a lone core of a quicker CPU, and we take about twice that. For this machine we counted it by eight unconnected runs of 512 hosts, on four cores each and without checkpoints.
The median one took 7.7, 7.0 and 6.9 s in three rounds, and the slowest 7.9, 8.0 and 7.2. So the cut is within 1.2 of runs that never wait for each other, and whose packets make fewer hops.

**What stands in the way** is the racks' work, four fifths of the whole run. It is what it was in abcc1e7c: side by side on one core, 256 hosts took 10.00 s then, 10.14 now, and 10.06 with the old guest.
Of that the runtime has 36%, guests 25%, the worker 31% and the kernel 8%, and no function of the worker has over 3.3%. Threads are 93 to 95% busy under load, so 1.1 would need both perfect scheduling and free checkpoints.

| Tried | Result |
|---|---|
| Moving racks between threads less readily, in two degrees; more readily; handing over from 40 µs (61892a96). They took turns every 80 virtual µs, in ten runs. | 55.1 and 55.7; 52.9; 54.7 ms a turn, against 52.9. Two rounds disagreed by as much. |
| Hashing repeated payloads by 256-bit AES (7a4f1064) | The hash −6%, which is 0.3% of the run. It waits for memory and for its own chain. |

## The training step

61892a96 ran the whole step once, with seed 70923: **251.8 s, and 87% busy.** `verify` took 6.9 s more, which makes it 84%. The hypervisor stole 2% of the time. abcc1e7c was not run.
The earlier [271 s and 80%](bands.md) were of another sitting, and left out the mail.

| Phase | Seconds | Busy |
|---|---|---|
| Launch | 1.1 | |
| To 11.5 ms: programs start, and the pipeline fills | 8.9 | 48% |
| To 96 ms | 60.3 | 80 to 90% |
| To 275 ms | 160.3 | 94 to 99% |
| The last 25 ms, with their stragglers | 9.0 | 90%, then 63% and 29% |
| Checkpoints, and the checks after epochs | 8.2 | |
| Closing epochs | 3.0 | |
| From the last epoch to the exit | 0.9 | |

Its tasks alone would take 218 s on all cores, so scheduling can gain at most 1.15. The rest must come from NICs and hops.

In that run six variants of the bands took turns, window by window. These are their times for an arrival over the usual one's, as the mean of nine stretches of 35 ms.

| Variant | Time | |
|---|---|---|
| Hosts are taken over at a third of the cost; at three times the cost | 1.005; 0.999 | |
| Idle threads look every µs, and not every 4 | 1.004 | |
| Hosts are due as early as switches | 0.994 | |
| **Homes are reviewed every 30 ms, and not every 4** | **0.980,** and better in eight of the nine | Kept |

With that, `training-25ms` took 12.8 s in one run of 8e8d1eda. 2.5 s of them were the closing tables, for the flows that `stop` leaves unfinished.
