# Speed, as timed with models 7 to 16

These tables stood in the manual. They need quiet machines, and were not timed again with model 17. Its two short cases take [as long as before](targets.md#what-the-fixes-cost).

## One worker

The machines were virtual ones with 32 cores of an AMD EPYC (Zen 3, without protection keys) and 128 GiB, and ran nothing else. `linux-10ms` and `training` are of model 13, and the rest of model 14.

| Case | What it is | Launch to verified, s | Memory, GB | Runs |
|---|---|---|---|---|
| `reference` | 100 ms of web search on 4,096 hosts, played by `transport`: about 650 million data packets | 84 | 2.8 | 1 |
| `reference-10ms` | A tenth of that | 9.7 to 10.3 | 2.3 | 6 |
| The same with `--set traffic.payload=fresh` | New bytes in every packet | 17 | 5.2 | 1 |
| `linux-10ms` | That tenth over Linux's DCTCP | 52 to 53 | 17.6 | 3 |
| `training` | A training step of 293 ms on 16,384 RDMA NICs: 10 billion data packets | 201 | 4.0 | 1 |
| `training-25ms` | Its first 25 ms | 15.5 to 15.8 | 2.3 | 3 |
| `bench/many_flows.py 100 --whole` | 100 million flows of 100 bytes, which take 16 GB of disk | 107 | 1.4 at the coordinator | 1 |

Other pages have [every run, with its commit](speed-of-the-final-build.md), and say [where the time goes](time-on-32-cores.md).

eRPC with its pacing took 20 core-seconds for each host and virtual second.

## Many workers

The hot partition and the whole run of 65,536 hosts are of model 16. The launch of 512 workers and the gain of a causal window are of model 7, and the rest without a star of model 14.

A figure is the dilation over the second half of a cut of the reference. Unless it says otherwise, it is the median of three runs with their range, and a cut lasts 3 ms, or about 1 with fresh payloads.

```sh
bench/scaling.py reference opaque causal --stop-us 3000 --hosts 4096 -- --local N
build/bench/exchange/exchange_bench examples/fattree-4096.yaml --local N auto:neighbours:30000:0
```

The second command times the exchange alone.

### Separate machines

These are virtual machines of four cores (Zen 5), 2 ms or more apart through tunnels that use their own cores. Their speeds differ twofold, and drift.
A bare exchange among 16 takes 6.6 ms, and among 64 about 20. Each figure is one run of up to 14 ms, and those of 16 are of each quarter of the same 64 machines.

| Case | One machine | 16 machines | 64 machines |
|---|---|---|---|
| The reference, strict | 2,573–4,329* | 2,564–3,960 | 2,765 |
| The reference, causal | 2,864–3,552 | 970–1,242 | 865 |
| 16,384 hosts, causal | 14,838–15,587 | 2,306–3,476 | 1,926–2,674 |
| 65,536 hosts, causal | | | 7,523–10,068; 5,780 on other machines |
| The reference, causal, with a shared buffer and PFC | 3,105–4,915* | 1,442–1,640* | |
| The reference with fresh payloads | 6,138–7,751* | 8,369–12,667* | |

A star marks figures of [model 7](sixteen-machines.md). A run leaves out the machines that would slow it: of the 64, the reference used 13 or 16, and 16,384 hosts 32 to 55.

Whole runs under causal sync, once each, from launch to verified:

| Experiment | Machines | That worked | Seconds |
|---|---|---|---|
| The reference | 64 of four cores | 16 | 111 |
| The reference, with a pause of 2 s | 499 of one core | 16 | 307 |
| The reference with 256 pods: 65,536 hosts, and 17 GB of results | 64 of four cores | 35 to 62 | [538](the-whole-run.md#the-whole-run) |
| `training-16384.yaml` | 16 of eight cores | 4 to 7 | 563, where one of them alone takes 615 under strict sync |

**On such a network the reference gains only under causal sync, and only up to a machine for each pod.** More machines then only give it a choice of better ones.
It computes for a third of the time, and [waits for each window's slowest machine and its frames](where-the-time-goes.md) for most of the rest.

### One machine

Local workers share 32 quiet cores of an EPYC, and talk over loopback. The figures without a star are [single runs](speed-of-the-final-build.md), with `--no-rebalance` on 16 workers.
Those with one are of model 7.

| Workers × threads | Dilation |
|---|---|
| 1 × 32 | 615 |
| 4 × 8 | 1,045 (934–1,060)* |
| 16 × 2 | 1,315 |
| 32 × 1 | 1,444 (1,273–1,453)* |
| 16 × 2, causal | 1,045 |
| 16 × 2, causal with PFC | 1,026 (911–1,326)* |
| 16 × 2, with fresh payloads | 3,792 (3,783–4,069)* |

Launching 512 workers takes 4.5 s. A causal window on 16 gains 3.6 to 4.0 link delays with PFC or a rerouted link.

### A hot partition

Beside the reference's traffic, 64 hosts all over the network send fresh UDP payloads to one host at line rate, so its last port drops 63 packets of 64.
The table gives the dilation with that over the dilation without, in the second half of a cut. Each figure is the median of three alternating pairs, or six on 768 hosts, with their range, on 32 quiet cores of an EPYC.

```sh
bench/hot_spots.py incast --us 2000 -- --local 16 --threads 2
bench/hot_spots.py incast --small -- --threads 6
```

| Hosts | Workers × threads | Cost of the incast |
|---|---|---|
| 4,096 | 1 × 32 | 1.05 (1.03–1.06) |
| 4,096 | 16 × 2 | 1.11 (0.97–1.16) |
| 4,096 | 16 × 2, causal | 1.07 (1.06–1.14) |
| 768 | 1 × 6 | 1.32 (1.11–1.51) |
| 768 | 6 × 1 | 1.46 (1.40–1.72) |

Most of that is the senders' own work. On 768 hosts the receiver's worker computes [about a tenth longer](hot-partition.md) than the others, which wait for it.

### Projection: a 10 Gb/s LAN

**This is a projection, not a measurement.** It gives the seconds for a whole run on machines of eight cores, with round trips of 50 µs. `plan` made it, with `--round-trip`, `--nic` and `--cores`,
from samples on up to four local workers of one such machine (Zen 5). It takes all machines to be equally fast, and the training step's load to lie as evenly as in its sample.

| Machines | 1 | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|---|
| The reference, strict | 220 | 60 | 48 | 46 | 52 |
| The reference, causal | 226 | 34 | 29 | 33 | 53 |
| `training-16384.yaml`, causal, at least | 276 | 85 | 75 | 84 | 91 |

Both have 16 pods. More machines divide those, so a causal exchange gains less, and from 256 on the exchanges outweigh the compute.

**Expect up to twice these times.** From the runs on 16 separate machines above, [the model](many-machines-at-their-bound.md#the-targets) predicts 15 to 39% too little time on 64, and 30 to 50% too little on one.
The step really takes 615 s on one such machine. Between its samples, `plan` predicted 0 to 27% too much.

## Beside other simulators

| Peer | Case | The peer's time over Slowlight's, from launch to exit | Model |
|---|---|---|---|
| htsim | A permutation of 20 MB on 1,024 hosts at 100 Gb/s, with NSCC, on one core | 38 to 50 | 12 |
| HPCC's ns-3 | Such a permutation with DCQCN; with HPCC | 22 to 25; 13 to 14 | 13 |
| ConWeave's ns-3 | [Load balancing](../docs/peers.md#load-balancing-in-switches) at 80% load, on one core | 11 to 31 | 13 |
| Unison, the parallel ns-3 | 2 ms of the reference's flows over DCTCP, on four cores, in one run of Unison | 14 to 17 | 13 |

Both ran in turn on the same cores of a busy machine. Slowlight's audit and checkpoints were on.

| Peer | Build | Settings of both |
|---|---|---|
| htsim | ultraethernet/uet-htsim at 65ea315: native, with link-time optimization and jemalloc | The same pairs, spraying, trimming, queues of 44 packets, and marks from 9 to 36 |
| HPCC's ns-3 | alibaba-edu/High-Precision-Congestion-Control at 9f4be2a: likewise, with profile-guided optimization and huge pages | The same flows, PFC, and an acknowledgement for each packet |
| Unison | NASA-NJU/UNISON-for-ns-3 at 1d5c3830e: likewise, with a constant-time ECMP | A connection for each flow, an initial window of 80, a least timeout of 5 ms, no pacing, and marks from 20 to 60 of 1,000 packets |

Median completion times differed by 4 to 10% from those of HPCC's ns-3 and Unison, whose ECMP chose other paths. [Another page](beside-ns-3.md) has those runs in full.

## BPF

This is of model 13. 64 hosts play 10 ms of web-search flows over DCTCP at half load, on one thread of a shared Intel Xeon. Times are of three runs each.

| Kernel and algorithm | CPU time | Peak memory | Mean flow time |
|---|---|---|---|
| Without BPF | 10.7 to 12.5 s | 295 MB | 643.0 µs |
| With BPF, and nothing loaded | 12.8 to 13.9 s | 324 MB | 640.3 µs |
| With `bpf_dctcp` from Linux's self-tests | 13.7 to 14.4 s | 372 MB | 640.1 µs |
