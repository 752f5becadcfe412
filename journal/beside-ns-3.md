# Beside HPCC's ns-3 and Unison

**Question.** The target was 30 times HPCC's ns-3 on 1,024 hosts, which had not been run. The only figures beside Unison were of model 2.

Both peers were built with GCC 12: native, with link-time and profile-guided optimization, jemalloc and huge pages. Each had the quicker of its heap and its map as the scheduler, by a short trial, and no teardown.
The machine was a Xeon (Emerald Rapids), with 20 to 100 runnable threads on its 32 cores. Slowlight was 3a2611ed, with its audit and checkpoints on.

## HPCC's ns-3

This is alibaba-edu/High-Precision-Congestion-Control at 9f4be2a, without its queue monitor and global routing, and stopped at its last flow's end.
Both read one file of flows: a permutation of 20 MB on 16 pods of 8 racks of 8 hosts, with links of 100 Gb/s and 1 µs.

Both had payloads of 4,096 bytes, an acknowledgement for each packet at the data's priority, 33 MB with PFC, and the laws' [default parameters](../docs/rdma-transports.md).
DCQCN's marks were from 400 to 1,600 kB, at dequeue, and each was answered. Our `pcie_delay` was 1 ns. Headers and the hashes of ECMP were not made equal, so the paths differ.

Each ns-3 run was whole, on one core. Every 75 s it was stopped for a run of ours there. Times are CPU seconds from launch to exit.

| Law | ns-3 | Slowlight | Ratio | Median and last flow, ms: ns-3 | Slowlight |
|---|---|---|---|---|---|
| DCQCN | 263.3 | 11.3, 10.8, 10.9, 12.2 | 22 to 24 | 5.21, 15.5 | 4.94, 12.5 |
| DCQCN, other pairs | 262.0 | 11.4, 10.6, 11.1, 12.2 | 22 to 25 | 5.17, 13.5 | 4.68, 13.2 |
| HPCC | 241.5 | 18.2, 17.8, 17.3 | 13 to 14 | 4.13, 10.6 | 4.28, 9.3 |

**The target of 30 is missed.** ns-3 takes 7 s to set up, and 2.1 to 2.3 GB. It needs 52 µs a data packet with DCQCN, and we 2.2.

At this rate and size a NIC has a few packets in each visit, and everything lies in no cache. With DCQCN, switches and the engine take 50%, NICs 31% and the real kernel 10%. To reach 30 the whole must cost 22% less.
With HPCC those are 46%, 41% and 7%, and NICs that cost nothing would give only 23.

## Unison

This is NASA-NJU/UNISON-for-ns-3 at 1d5c3830e, with a program of ours that has a constant-time ECMP. GCC crashed on one file at link time, which was then optimized alone.

Both played the same 61,232 flows for 2 ms, on the reference's 4,096 hosts: seed 7, from time zero, with a DCTCP connection for each flow.
Both had segments of 4,148 bytes, an initial window of 80, a least timeout of 5 ms, an acknowledgement for every second segment or after 50 µs, buffers of 4 MB, no pacing, and marks from 20 to 60 of 1,000 packets.

They had **four cores,** and ran in this order:

| | Launch to exit, s | CPU, s | Flows finished | Completion time, µs: p10 | p50 | p90 | p99 |
|---|---|---|---|---|---|---|---|
| Slowlight | 12.5 | 43.3 | 50,934 | 42 | 204 | 356 | 1,023 |
| Unison | 176.2 | 624.4 | 50,701 | 43 | 190 | 352 | 984 |
| Slowlight | 10.1 | 38.6 | 50,934 | 42 | 204 | 356 | 1,023 |

That is **14 and 17 times** from launch to exit, with one run of Unison. Its set-up is 1.7 s, and ours 0.3.
Other work took about a tenth of those cores. Unison's threads wait for each other at every step, so that may have cost it more than us. On 24 cores it was [not run again](figures-of-earlier-models.md#unison).
