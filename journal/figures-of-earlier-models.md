# Other figures of earlier models

The manual leaves these out, or does not name their builds. [Scaling](scaling-of-model-2.md) has a page of its own.

## Linux's stack

In [the tables](fidelity-of-earlier-models.md#linuxs-stack), the model's DCTCP is of model 6, and the rest of commit 8b4cfb1. The idle host's memory is of 8e8ddc0.

**The rest is of model 2.** At commit 1e3f4b4, one run of 2 ms of the reference over HomaModule took 55 s, 48.5 core-µs a packet and 63 GB, on 20 to 24 cores of a busy 32-core AMD EPYC.
At commit 431d791, `linux-10ms` on 1,024 hosts took 6.2 GB. Stock iperf3 got 97.7 Gb/s with CUBIC, DCTCP and BBR.

On 32 separate machines of three cores, with a round trip of 2 ms or more, `linux-10ms` ran at a dilation of 12,200 from 1 to 6 ms, limited by exchanges and uneven load. One such machine ran a quarter
of the hosts at 6,450, so the 32 are about 2.1 times as fast. A killed worker cost 66 s, of which 56 were replay. That run was stopped at 11.9 ms, with 93% of its flows finished. The whole 100 ms has not been run.

## Choosing how many machines

With model 2, on four virtual machines of four cores with a round trip of 2 ms, 10 ms of the reference took 42 s with `auto`, 39 s on all four and
35 s on one (medians of three).

## Unison

[The comparison](#the-comparison-with-unison-in-full) was measured at commit c1b5bfb, of model 2, whose hosts shared processes. With the same settings, but flows from 100 µs and each build's own
`tcp` guest, model 4 (b3740db), with a process for each host, took about 1.2 times the wall time and 1.4 times the CPU of 682950d.

## Slowdowns below 1

With model 3, 0.07% of the reference experiment's flows were below 1, the least at 0.987.

## The largest runs

Commit 682950d ran on 32 separate machines (a sweep on 64), and with 32,768 hosts on one. Release 0.1.0 ran on 256 machines, and with 1,000 workers on one.

## Programs that ran on release 0.1.0

These ran a small exchange on release 0.1.0, and have no test:
Node.js 20, aioquic, OpenSSH, gRPC, ZeroMQ, etcd, HAProxy, Caddy, nghttp2, memcached, Mosquitto, wrk, irtt, qperf, NetPIPE,
D-ITG, Scapy and `mtr`. UFTP does not start, since it needs multicast.

## The comparison with Unison in full

Both ran DCTCP on the fabric of `examples/fattree-4096.yaml`, with the same flows (seed 7, from time zero), and stopped at the same virtual time.
The runs alternated on the same cores of a virtual machine (AMD EPYC, Zen 5) whose other cores and disk were busy, so compare the ratios.
A ratio is Unison's time over that of a Slowlight run beside it. Slowlight's audit and checkpoints were on.

| | Data packets | Running, s | Ratio | Launch to exit, s | Ratio |
|---|---|---|---|---|---|
| **24 cores, 2 ms.** Unison, two runs | 5.9 million | 43.4, 50.6 | | 46.4, 54.0 | |
| Slowlight, four runs | 6.1 million | 2.1–3.3 | 16–23× | 5.7–9.5 | 6–9× |
| Slowlight with its output in memory, one run | 6.1 million | 2.6 | 19× | 3.3 | 16× |
| **4 cores, 0.4 ms.** Unison, two runs | 0.54 million | 16.2, 16.5 | | 19.1, 19.1 | |
| Slowlight, four runs | 0.54 million | 1.6–2.2 | 7–10× | 2.8–4.6 | 4–7× |
| Slowlight with its output in memory, two runs | 0.54 million | 2.0, 1.5 | 8–11× | 2.7, 2.1 | 7–9× |

The aims of 30 times while running and 22 times from launch to exit are **missed**. Slowlight's running time includes loading 4,096 programs, and at its
exit it flushes a folder for each host, which took seconds on that disk and takes about 0.6 s on a quiet one. Unison writes no results, and its teardown is not counted.
The load is still rising during these cuts, so they are not the same work for each packet as whole runs, for either tool.

The two agree on the outcome of the 2 ms:

| | Flows finished | Completion time, µs: p10 | p50 | p90 | p99 |
|---|---|---|---|---|---|
| Unison | 50,875 | 44 | 189 | 353 | 1,009 |
| Slowlight | 50,982 | 42 | 203 | 356 | 1,042 |

| Tool | Version | Settings |
|---|---|---|
| Both | | A connection for each flow, 4,148-byte segments, an initial window of 80, a minimum RTO of 5 ms, an acknowledgement for every second segment or after 50 µs, 4 MB socket buffers, no pacing; ECMP; marking between 20 and 60 of 1,000 packets |
| Unison | NASA-NJU/UNISON-for-ns-3 at 1d5c3830e: native, with link-time optimization, jemalloc and huge pages | ns-3's DCTCP and RED; a constant-time ECMP of ours, since ns-3's global routing is too slow at this size |
| Slowlight | Model 2, with 0.1.0's `tcp` guest and `--per-flow 1` | `host.tcp: {congestion: dctcp, initial_window: 80, min_rto: 5ms, ack_coalescing: 0us, tail_probes: false}` and `switch: {port_buffer: 4.2MB, buffer_scope: port, routing: ecmp, ecn: {min: 84kB, max: 252kB}}` |
