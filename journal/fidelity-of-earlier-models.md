# Fidelity, as measured with earlier models

These are the tables and set-ups behind the manual's [Fidelity](../docs/fidelity.md) and [Other simulators](../docs/peers.md). The figures for queueing theory and
PFC's victim are of model 2, those for NDP, fairness and spraying of model 4, and the rest of model 6. [Another page](figures-of-earlier-models.md#linuxs-stack) names the builds for Linux's stack.

## The bundled transports, against arithmetic

The traffic of `bench/baseline_grid.py` is a lone flow, a near flow beside an idle or a busy long link, 32 flows of one pair, or an incast of 16 or 1,000. Its bound allows for slow start,
HPCC's target and its five additive steps, two round trips for NDP's trimmed packets, and the opening of Linux's byte queue limit. A cell's flows hold at most 100 MB, which at
10 ms and 100 Gb/s is less than one window; `--megabytes` raises that. `tests/e2e/baselines/test_any_network.py` runs a slice.

## Queueing theory

Poisson arrivals of 1,500-byte packets at one port are an M/D/1 queue. At load *ρ* the mean wait is *ρ* / 2(1 − *ρ*)
packet times. With two priorities of loads *h* and *l*, the high one waits (*h* + *l*) / 2(1 − *h*), and the low one that
over (1 − *h* − *l*). Each figure is from the trace of a million packets that a Python program sent.

| Load | 0.3 | 0.5 | 0.8 | 0.9 | 0.4 + 0.4: high | low |
|---|---|---|---|---|---|---|
| Theory | 0.214 | 0.500 | 2.000 | 4.500 | 0.667 | 3.333 |
| Slowlight | 0.214 | 0.498 | 1.966 | 4.348 | 0.663 | 3.296 |

Busy periods are long at 0.9, so the mean moves with the seed: from 4.35 to 4.67 over four.

```sh
bench/fabric_papers.py md1
```

## PFC's victim flow

A pause stops a whole link, and so also a flow on it that is bound for an idle port. Here two flows cross one 40 Gb/s link.
One of them ends at a port that *N* other senders congest, and gets 1 / (*N* + 1) of it. The other, the victim, could have
the rest of the link, but waits in the same queue and should get only as much. No sender slows down by itself.

| *N* | 1 | 3 | 7 |
|---|---|---|---|
| What the link has left for the victim, Gb/s | 20 | 30 | 35 |
| 40 / (*N* + 1) | 20 | 10 | 5 |
| Slowlight | 19.2 | 9.9 | 4.7 |

```sh
bench/fabric_papers.py victim
```

`bench/fabric_papers.py clos` does the same on four racks with ECMP, for 61 seeds. A victim whose rack has four senders of an
incast gets a median of 10.1 Gb/s. Two more senders in another pod, whose packets need share no link with it, bring that to 6.6.

## NDP, against htsim

The [bundled `ndp` guest](../docs/own-transport.md#the-bundled-guests), a socket program, against the NDP model of
Broadcom's csg-htsim (commit 841d9e7be46b). Both can read the same `.topo` and `.cm` files. This is a non-blocking three-tier
tree of 100 Gb/s and 1 µs links, with all flows starting together. Times are in µs, taken at the sender, and are the
means over three random choices of hosts, the same for both.

| Hosts | Traffic | Median flow: htsim | Slowlight | Last flow: htsim | Slowlight | First flow: htsim | Slowlight |
|---|---|---|---|---|---|---|---|
| 128 | Permutation, 2 MB | 201.2 | 200.9 | 209.3 | 210.9 | 171.1 | 172.7 |
| 1,024 | Permutation, 2 MB | 204.3 | 203.8 | 216.7 | 216.2 | 169.8 | 172.3 |
| 128 | 64-to-1, 64 kB | 344.5 | 346.2 | 360.6 | 357.0 | 94.5 | 128.6 |
| 1,024 | 64-to-1, 64 kB | 344.8 | 347.1 | 359.4 | 357.8 | 89.4 | 132.0 |
| 128 | 64-to-1, 1 MB | 5,282 | 5,280 | 5,298 | 5,292 | 5,056 | 5,065 |
| 1,024 | 64-to-1, 1 MB | 5,282 | 5,280 | 5,295 | 5,291 | 5,024 | 5,074 |

Medians and last flows agree within 1%. The first flow to finish a short incast is the one of 64 which happened to get the most packets through untrimmed,
so three choices say little of it. Over 48 choices on 128 hosts it took 27 to 259 µs in htsim and 46 to 271 here, with means of 116 and 122.

```sh
htsim_ndp -topo T.topo -tm M.cm -nodes N -mtu 4096 -linkspeed 100000 -strat ecmp_host -paths 256 \
    -cwnd 50 -q 15 -end 100000 -seed S
slowlight run examples/ndp-permutation.yaml --set "topology={file: $PWD/T.topo}" \
    --set "traffic={file: $PWD/M.cm, completion: sender}" --set seed=S
```

The two still differ in detail. A 4,096-byte payload takes 4,194 bytes of link time here and 4,160 there. Here
switches spray, and there senders cycle through 256 hashed paths. Here the packet to trim is drawn from the arrival
and the last three queued, and there from the arrival and the last one. htsim paces pulls at 99% of the link rate, and has separate acknowledgements.

## HPCC, against its paper

HPCC (Li et al., SIGCOMM 2019) claims to hold a bottleneck at its target of 95% with almost no queue. This is the
bundled `hpcc` guest on the paper's tree of 320 hosts, with telemetry, PFC and 1,000-byte payloads. Long flows from
random hosts share the link to h0. The figures are from that port's rows of [`ports.csv`](../docs/measure.md), from
1 to 3 ms.

| Flows | Utilization | Queue: mean | Mean of the worst 10 µs | Most |
|---|---|---|---|---|
| 2 of 20 MB | 95.1% | 0.3 kB | 0.5 kB | 1.1 kB |
| 16 of 4 MB | 95.2% | 1.8 kB | 3.3 kB | 9.2 kB |
| 64 of 1 MB | 96.7% | 4.1 kB | 10.5 kB | 20.7 kB |

One round trip holds about 155 kB. Utilization rises with the number of flows because each adds 80 bytes a round trip.
Telemetry takes 88 bytes of a packet here, more than HPCC's compact encoding, so goodput is lower at the same utilization.

```sh
slowlight run examples/hpcc.yaml \
    --set measure.from=1ms --set measure.to=3ms --set traffic.incast.senders=16 --set traffic.incast.size=4MB
```

`tests/e2e/baselines/test_paper_guests.py` holds the 16-flow case to these claims, from a trace of every packet, on
the example's own tree of the same shape.

## TCP incast

Vasudevan et al. ("Safe and Effective Fine-grained TCP Retransmissions for Datacenter Communication", SIGCOMM 2009) report
in their abstract that reads with a barrier lose up to 90% of their throughput to timeouts, and that timeouts of
microseconds avoid the collapse. Here a client reads 50 blocks of 1 MB with Reno, each in equal parts from all the servers,
through a 1 Gb/s port that holds 32 kB. The round trip is 100 µs. Figures are Mb/s of payload.

| Servers | 1 | 2 | 4 | 8 | 16 | 32 | 47 |
|---|---|---|---|---|---|---|---|
| Linux's timers: `min_rto: 200ms`, `delayed_ack: 40ms` | 929 | 923 | 917 | 207 | 41 | 35 | 27 |
| `min_rto: 200us` | 929 | 924 | 919 | 917 | 896 | 805 | 742 |

The loss is 78% with 8 servers and 97% with 47. One timeout of 200 ms for each block leaves 38 Mb/s. With 4 servers a timeout is rare, so that figure moves with the seed.

```sh
bench/tcp_papers.py incast
```

## DCTCP's queue

Alizadeh et al. ("Data Center TCP (DCTCP)", SIGCOMM 2010) report in their abstract the same or better throughput than TCP's
with 90% less buffer. Linux's `Documentation/networking/dctcp.rst` gives the marking threshold for 1 Gb/s as *K* = 20
packets. Here two long flows share a 1 Gb/s port that holds 700 kB, with a round trip of 100 µs. Queues are in packets of
1,500 bytes, over one second.

| *K* | 1 | 2 | 5 | 10 | 20 | 40 | 65 | Reno, no marks |
|---|---|---|---|---|---|---|---|---|
| Utilization | 96.4% | 98.7% | 100% | 100% | 100% | 100% | 100% | 100% |
| Mean queue | 1.5 | 2.3 | 5.0 | 9.8 | 19.4 | 38.8 | 63.2 | 368 |
| 95th percentile | 4 | 5 | 8 | 12 | 22 | 42 | 67 | 459 |

At *K* = 20 the queue is 95% shorter than Reno's. *N* flows each add a segment in the round trip before marks act, so the
peak should be *K* + *N*. With `--rate 10Gbps --k 40 --flows 2 10 40 --stop-ms 200`, the 95th percentiles are 41, 48 and 86.
Small thresholds do better here than on hardware, where segmentation offload sends larger bursts.

```sh
bench/tcp_papers.py queue
```

## DCTCP's fairness, and spraying

By default TCP is not paced, and one acknowledgement covers a batch of segments, so senders send bursts. The last column has
`host.tcp.pacing: true`. These figures move with the seed, so take several. None was compared with hardware.

| Experiment | Seeds | Default | Paced |
|---|---|---|---|
| A fifth flow joins at 1 Gb/s, *K* = 20: time until Jain's index over 10 ms is 0.99 | 40 | Median 24 ms; 16 to 51 | Median 24 ms; 10 to 84 |
| Four flows across a 100 Gb/s tree to one host, marks at 200 kB: the index over 20 ms | 6 | 0.93 to 0.99 | 0.998 or more |
| Three reach that host's switch on one link and one on another: the lone flow, where 23.5 Gb/s is fair | 8 | 12 to 14 | 21 to 25 |

The lone flow gets more marks because the queue grows only during its bursts. Other start times and phases do not change that.

With `routing: spray`, a permutation of DCTCP flows on 16 hosts at 10 Gb/s, with marks at 40 kB, loses 6 to 10% of the bisection (five seeds), where
UDP loses 1% and Linux's own stack 15 to 21%. Part of that is reordering: by Linux's rules a late segment can pass for a lost one, and after a mark the cut is not given back.

## DCTCP at 100 Gb/s, and against ns-3

Long DCTCP flows into one 100 Gb/s port that marks at 200 kB, with an MTU of 1,500, over 10 ms (`tests/e2e/sockets/test_tcp.py`):

| Flows | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| Utilization | 100% | 100% | 100% | 100% | 100% | 100% |
| Mean queue, kB | 181 | 185 | 183 | 180 | 180 | 201 |
| Longest queue, kB | 227 | 222 | 231 | 255 | 282 | 362 |
| Jain's fairness index | 0.996 | 0.955 | 0.985 | 0.995 | 0.994 | 0.995 |

Completion times beside ns-3 3.37's `TcpDctcp`, on the same flows, for `examples/dctcp-128.yaml` with `traffic.load` as shown.
Each cell is Slowlight / ns-3, in microseconds.

| Flows | Load 0.3, median | 99th percentile | Load 0.5, median | 99th percentile |
|---|---|---|---|---|
| All | 74.8 / 75.1 | 4,229 / 4,201 | 81.1 / 81.8 | 5,744 / 5,704 |
| Up to 100 kB | 44.2 / 43.6 | 114 / 119 | 49.1 / 48.4 | 124 / 127 |
| To 1 MB | 142 / 150 | 801 / 774 | 165 / 171 | 1,031 / 1,054 |
| Larger | 782 / 847 | 6,429 / 6,283 | 1,105 / 1,096 | 8,516 / 8,204 |

Medians differ by at most 8%, and 99th percentiles by 4%. The choice of paths moves them too: in model 5, over six choices at load 0.3, the last row's median was 764 to 807 and its
99th percentile 5,537 to 6,456. At that load the medians of flows over 100 kB were below ns-3's in all six, by 7% on average.
ns-3 had the same tree, segment size, initial window, timers and buffers, per-flow ECMP with a different hash, RED as a
step at 100 kB, and fair queueing at each host. Its links were 1.1% slower to make up for its shorter headers.

## Linux's stack

The kernel was Debian's 6.12.124.

### Against the model

```sh
bench/linux_papers.py model --duration 15ms --runs 5
```

That plays the same 14,145 web-search flows at 40% load on 64 hosts. Ports hold 64 MB, so that nothing is dropped, or 200 kB. Each cell is the median and the
99th percentile of completion times, in microseconds. *Like the model* is Linux without offloads or interrupt delay, with a fixed receive window, no memory of earlier
connections and at most 16 kB of a connection in its host's queues. Both Linuxes have `tcp_rto_min_us: 1000`.

| | The model | Linux, like the model | Difference | Linux as it comes |
|---|---|---|---|---|
| DCTCP | 48.8, 5,017 | 47.9, 5,153 | −2%, +3% | 73.7, 6,442 |
| DCTCP, with drops | 48.3, 5,490 | 47.5, 5,799 | −2%, **+6%** | 74.0, 7,189 |
| CUBIC | 86.4, 4,721 | 89.2, 4,652 | +3%, −1% | 121.2, 4,675 |
| CUBIC, with drops | 51.5, 5,444 | 50.4, 5,832 | −2%, **+7%** | 76.9, 7,437 |

- A lone flow of 1 kB to 5 MB takes the same time on both, within 0.3%.
- With drops, a flow that waits for a timer waits longer on Linux, which rounds up to ticks of 1 ms: a median of 2.6 ms for DCTCP, against 1 ms.
- As it comes, Linux's median is half as long again. An interrupt delay at each end adds up to 16 µs to a round trip of at most 24, and offloads send bursts.

### HomaModule against DCTCP

The guest `homa` plays flows over the sockets of [HomaModule](https://github.com/PlatformLab/HomaModule), which runs unmodified (commit 9edb958), with or without its qdisc.

```sh
bench/linux_papers.py homa --module HomaModule
```

That is 144 hosts in nine racks at 100 Gb/s, with 104,383 Hadoop flows at 70% load and no interrupt delay. Homa has its authors' settings for that rate, and its packets are
sprayed. Nothing is dropped. These are slowdowns:

| Flows | Homa: mean | Median | 99th | DCTCP: mean | Median | 99th |
|---|---|---|---|---|---|---|
| Up to 1 kB | 1.22 | 1.14 | 3.1 | 3.12 | 2.67 | 9.5 |
| To 100 kB | 1.79 | 1.17 | 8.6 | 4.14 | 3.33 | 17.3 |
| To 1 MB | 4.62 | 2.29 | 44.1 | 7.25 | 5.65 | 26.2 |
| Larger | 5.38 | 3.90 | 23.9 | 6.63 | 5.87 | 19.4 |
| All | 1.79 | 1.16 | 11.3 | 3.87 | 3.12 | 16.7 |

| Homa's gain over TCP | Here | The authors, on six machines at 100 Gb/s (`perf.txt` in their source, entry 68) | Their paper, on 40 (USENIX ATC 2021, abstract) |
|---|---|---|---|
| Mean slowdown | 1.79 against 3.87 | 3.33 against 11.81 | |
| 99th percentile of short messages | 3.1 times lower | 13 times | 7 to 83 times |

The order is the same, and the gain is smaller, for reasons that follow from the set-up and were not tested one by one. The paper finds tails limited by software, mostly by load between
cores, and here software takes no time. Their messages are round trips that share connections, while the `tcp` player gives each flow its own, so none waits behind
another. And `perf.txt` compares with TCP, not DCTCP.

Homa's tail is the longer from 100 kB up, where the paper has it ahead at every size. It serves the shortest message first, and the player cuts longer flows
into messages of 1 MB, which then compete with those.

## Fair shares of drawn patterns

`--draws 8` adds patterns with drawn starts, latencies and NICs of 25 to 400 Gb/s. Of those 72 cells, three of `dcqcn` and two of `nscc` miss, with shares from 0.28 to 2.23.
Their increases follow each NIC's own rate, so faster NICs get more. For equal increases, give them as parameters.
The NIC's `hpcc` is the published law, whose flows can settle at 2 to 1 with packets of 4 kB. The guest avoids that: it does not count the first two packets in a queue,
and delays a competing packet by a seeded part of half a packet's time.
