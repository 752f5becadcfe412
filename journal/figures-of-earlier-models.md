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

[The comparison](../docs/peers.md) was measured at commit c1b5bfb, of model 2, whose hosts shared processes. With the same settings, but flows from 100 µs and each build's own
`tcp` guest, model 4 (b3740db), with a process for each host, took about 1.2 times the wall time and 1.4 times the CPU of 682950d.

## Slowdowns below 1

With model 3, 0.07% of the reference experiment's flows were below 1, the least at 0.987.

## The largest runs

Commit 682950d ran on 32 separate machines (a sweep on 64), and with 32,768 hosts on one. Release 0.1.0 ran on 256 machines, and with 1,000 workers on one.

## Programs that ran on release 0.1.0

These ran a small exchange on release 0.1.0, and have no test:
Node.js 20, aioquic, OpenSSH, gRPC, ZeroMQ, etcd, HAProxy, Caddy, nghttp2, memcached, Mosquitto, wrk, irtt, qperf, NetPIPE,
D-ITG, Scapy and `mtr`. UFTP does not start, since it needs multicast.
