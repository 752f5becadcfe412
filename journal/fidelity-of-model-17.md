# Fidelity, measured again with model 17

All ran on 43231de0, with the manual's commands. The grid's `transport`, `ndp` and `hpcc` ran again on 1e451625. [The earlier page](fidelity-of-earlier-models.md) describes the set-ups.

## The grid

53 of its 1,404 cells missed.

| Guest | On the model's stack | On Linux's | |
|---|---|---|---|
| `transport` | 0 | 5 | Three were [a bug](bugs/transport-sleeps-after-a-blocked-send.md), which 1e451625 mends. |
| `ndp` | 4 | 4 | |
| `hpcc` | 0 | 0 | |
| `minimal` | 0 | 8 | It loses packets without payload at a full socket. |
| `sctp` | 15 | 11 | |
| `tcp` | 2 | 2 | |
| `homa` | | 2 | The drops are logged as `reassembly`, since the module frees a repeat as a duplicate fragment. |

The other 50 are in the manual, and what it did not allow before is [an open bug](bugs/grid-misses-by-more-than-the-manual-says.md).

## Other figures

| Figure | Result |
|---|---|
| Closed forms, M/D/1, PFC's victim, DCTCP's queue, `hpcc`'s port, the 54 fair shares and the 72 drawn ones | As the manual had them |
| TCP incast, from 1 to 47 servers, in Mb/s | 929, 924, 914, 154, 42, 34 and 27 at 200 ms; 929, 926, 921, 919, 905, 778 and 742 at 200 µs |
| The tree all-reduce over its ideal, on 4 to 8 hosts | `ndp` 1.024 to 1.033, `transport` 1.067 to 1.079, `tcp` 1.128 to 1.169, `hpcc` 1.167 to 1.199 |
| `dcqcn` with increases of 20 and 200 Mb/s | Shares of 0.44 to 1.96 in 40 ms. The three draws that miss have 0.91 to 1.02 in 400 ms. |
| Three DCTCP flows reach a switch on one link, and a fourth on another. It marks at 200 kB. | Over 8 seeds the fourth gets 12.8 to 13.9 Gb/s where 23.5 is fair, and 22.3 to 23.2 if paced. With an MTU of 4,200 it gets 17.5 to 19.1 of 24.4. |
| `sctp`'s repeats over its drops, in three incasts and under web search | 1.07 to 2.08 |
| `ib_write_bw`, `ib_send_lat`, and the narrow training step | As the manual had them |
| Peak memory of `linux-10ms` and `homa-10ms` on 512 hosts | 2.33 and 6.81 GB |
| That of `reference-10ms` and `training-25ms`, on 8 cores | 2.03 and 2.23 GB |

The median and the 99th percentile of completion times on both stacks, in microseconds:

| | The model | Linux, like the model | Linux as it comes |
|---|---|---|---|
| DCTCP | 48.5, 5,057 | 48.4, 5,039 | 74.7, 6,528 |
| DCTCP, with drops | 48.3, 5,398 | 47.7, 5,564 | 73.0, 7,131 |
| CUBIC | 86.1, 4,556 | 87.8, 4,482 | 120.4, 4,586 |
| CUBIC, with drops | 50.9, 5,433 | 51.1, 5,536 | 76.4, 7,490 |

HomaModule (9edb958) has the slowdowns that it had with model 15, before Linux's queue limits changed. Over all flows their mean is 1.65, and DCTCP's 3.90.

## Other simulators

Only htsim's NDP was run again. The other peers' figures are the earlier ones.

**ns-3's DCTCP.** Of our 16 figures for `dctcp-128.yaml`, 15 are [those that were compared](fidelity-of-earlier-models.md#dctcp-at-100-gbs-and-against-ns-3), and one 99th percentile is 4,174 µs for 4,229.

**RDMA.** Ours played the seeds from 1 on, in 8 pods of 4 racks, with a shared buffer of 33 MB and PFC for `dcqcn` and `hpcc`, and of 1 GB for `swift`. `nscc` had queues of 185 kB that mark from 37 to 148.
`dcqcn` and `nscc` are within 2% of what model 8 gave beside the peers. With that model, `nscc`'s tail in the permutation at 10 Gb/s was 1.42, for htsim's 1.71.

The flows that the peers of `hpcc` and `swift` played were not kept. On those, model 7 was within 2% of them:

| | Permutation | 64-to-1 | Web search |
|---|---|---|---|
| `hpcc` | 2.44, 4.52 | 57.4, 62.5 | 1.40, 6.72 |
| `swift` | 2.20, 4.18 | 54.3, 55.3 | 1.57, 5.48 |

On the manual's draws, today's model is within 2% of [model 7](own-rdma-transports.md#hpcc-and-swift-after-model-7), but for the tail of `swift`'s incast.

### NDP

htsim was 841d9e7, and both read the same files. Times are in µs, and are means over three draws of the hosts.

| Hosts | Traffic | Median flow: htsim | Slowlight | Last flow: htsim | Slowlight |
|---|---|---|---|---|---|
| 128 | Permutation, 2 MB | 201.3 | 200.7 | 210.5 | 212.1 |
| 1,024 | Permutation, 2 MB | 204.2 | 203.7 | 217.9 | 215.8 |
| 128 | 64-to-1, 64 kB | 344.5 | 346.1 | 360.6 | 356.7 |
| 128 | The same, over 24 draws | 344.3 | 346.0 | 359.2 | 356.7 |
| 1,024 | 64-to-1, 64 kB | 344.8 | 347.0 | 359.4 | 357.7 |
| 128 | 64-to-1, 1 MB | 5,282 | 5,281 | 5,298 | 5,291 |
| 1,024 | 64-to-1, 1 MB | 5,282 | 5,280 | 5,295 | 5,291 |

One pair differs by 1.08% over three draws, which is why that case got 24. It then differs by 0.7%.

### ConWeave

This table is of model 13, on the flows of ConWeave's simulator: 128 hosts under 8 leaves and 8 spines, with 5 ms of storage traffic, DCQCN and PFC.
Cells are the mean and the 99th percentile of slowdown, of the flows from 1 ms on, in one run each. [Another page](own-switches.md#against-conweaves-simulator) looks into CONGA's gap.

| Load on the uplinks | | ECMP | CONGA | ConWeave |
|---|---|---|---|---|
| 50% | Slowlight | 2.10, 10.9 | 1.74, 7.9 | 1.54, 5.8 |
| | ns-3 | 2.03, 10.3 | 1.84, 9.0 | 1.56, 5.8 |
| 80% | Slowlight | 5.80, 27.1 | 5.12, 33.1 | 2.85, 12.7 |
| | ns-3 | 5.51, 28.4 | 4.56, 30.1 | 2.97, 12.9 |

Those flows were not kept. On flows of that kind from our own generator:

| Load on the uplinks | Model | ECMP | CONGA | ConWeave |
|---|---|---|---|---|
| 50% | 14 | 2.08, 11.3 | 1.72, 8.0 | 1.50, 5.3 |
| | 17 | 2.04, 10.4 | 1.70, 8.2 | 1.51, 5.4 |
| 80% | 14 | 4.72, 25.4 | 3.79, 20.0 | 2.75, 12.6 |
| | 17 | 4.80, 24.7 | 3.77, 20.8 | 2.84, 13.0 |

At 80% both are well below the first table for ECMP and CONGA, by the flows or by a setting that was not written down. So this shows only that the model has hardly moved.

## Not measured again

The counted CPU needs native times from a quiet machine. LogGOPSim was not built. All wall times are [on a page of their own](speed-of-earlier-models.md).
