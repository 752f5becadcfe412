# The speed of earlier builds

[The manual](../docs/performance.md) has the current figures. All but the first two sections here are of models 2 to 5.

## Release 0.2.0 against model 7

The release (b8686d2) alternated with d82e4f76 by the manual's method, with the release's `transport`, `tcp` and `hpcc` and no warm-up. A gain is the ratio of the medians.
Other tenants took 4% of the cores' time in the release's first round, and 0.2% at most in all others. The two builds gave the same digests, except for TCP.
**Every target for a gain is missed.**

| Case | The release: wall, s | Core-µs | GB | Gain | In the worst pair | Target |
|---|---|---|---|---|---|---|
| `reference` | 142.7, 115.4, 110.1 | 5.76, 5.12, 4.89 | 2.7 | 1.53 | 1.46 | 2 |
| `tcp-10ms` | 20.4, 20.8, 20.1 | 8.82, 9.05, 8.79 | 5.7 | 1.49 | 1.42 | 1.8 |
| `rpcs` | 9.5, 9.8, 9.1 | 36.9, 38.0, 35.9 | 2.2 | 1.30 | 1.24 | 2 |
| `daily`, 20 ms | 5.4, 5.1, 5.3 | 3.91, 3.77, 3.80 | 0.28 | 1.66 | 1.42 | 2 |
| `opaque`, 5 ms | 10.0, 10.2, 10.4 | 8.00, 8.20, 8.36 | 4.2 | 1.17 | 1.15 | 1.6 |
| `hpcc-2ms` | 10.6, 11.3, 11.0 | 18.8, 19.9, 19.5 | 2.1 | 2.04 | 1.93 | 2.5 |
| `step-256` | 5.8, 6.0, 5.7 | 3.90, 3.95, 3.80 | 0.42 | 1.16 | 1.12 | 2 |

These are the runs of d82e4f76:

| Case | Million packets | Wall, s | Core-µs | GB |
|---|---|---|---|---|
| `reference`: 100 ms of web search | 651 | 71.4, 78.5, 75.5 | 3.17, 3.50, 3.37 | 2.5 |
| `reference-10ms` | 65 | 8.8, 8.3, 8.3 | 3.48, 3.34, 3.35 | 2.1 |
| `counted-10ms`: that with [counted instructions](../docs/cpu.md), and the same cost of calls | 65 | 10.6, 10.2, 10.5 | 4.13, 3.99, 4.06 | 4.0 |
| `tcp-10ms`: the TCP flow player | 64 | 13.7, 14.6, 13.4 | 5.85, 6.22, 5.72 | 4.6 |
| `rpcs`: 100-byte flows | 5.1 | 7.3, 7.9, 6.9 | 25.4, 29.1, 22.4 | 2.1 |
| `daily`, cut to 20 ms: 320 hosts on 16 cores | 18 | 3.2, 3.6, 2.5 | 2.59, 2.86, 1.97 | 0.28 |
| `opaque`, cut to 5 ms: fresh payloads | 33 | 8.7, 8.8, 8.1 | 6.72, 6.86, 6.36 | 4.4 |
| `hpcc-2ms`: telemetry and PFC | 14 | 5.5, 5.4, 5.1 | 9.83, 9.60, 9.12 | 1.8 |
| `step-256`: the training step of `bench/step_flows.py`, on 256 hosts | 35 | 4.8, 5.0, 5.1 | 3.83, 3.82, 4.02 | 0.41 |
| `rdma`: large writes, 128 hosts on one core | 6.3 | 4.5, 4.5, 4.5 | 0.70, 0.70, 0.71 | 0.11 |
| `rdma-polling`: that with players that never sleep | 6.3 | 4.8, 5.0, 5.0 | 0.75, 0.78, 0.79 | 0.11 |
| `rdma-fresh`: `rdma` with fresh payloads | 6.3 | 23.1, 23.5, 23.6 | 3.63, 3.70, 3.71 | 3.6 |

The training step takes as much CPU time as in the release. It is a list of dependent flows played by `transport`, since the release has neither `training_step` nor RDMA.
`opaque` takes more memory than in the release, 4.4 GB. TCP meets its target of under 5 GB. RDMA meets 1.3 core-µs a packet, and 1.5 times that with polling, but misses 2.5 with fresh payloads.

Counting instructions takes 1.19, 1.19 and 1.21 times the CPU of a free run on 10 ms of the reference, which **misses** the target of 1.15. It also takes 1.9 times the memory; the cause was not looked for.

## Release 0.2.0 against eb2e51d6

This earlier build of model 7 was timed by the same method in another sitting, with seed 60913.

| Case | Million packets | Wall, s | Core-µs | GB |
|---|---|---|---|---|
| `reference`: 100 ms of web search | 652 | 83.4, 81.8, 77.9 | 3.62, 3.57, 3.39 | 2.6 |
| `tcp-10ms`: the TCP flow player | 65 | 15.7, 14.7, 14.9 | 6.45, 6.16, 6.19 | 4.8 |
| `rpcs`: 100-byte flows | 5.1 | 8.52, 8.17, 8.09 | 28.1, 26.1, 26.5 | 2.1 |
| `daily`, cut to 20 ms: 320 hosts on 16 cores | 16 | 3.58, 3.32, 3.19 | 3.04, 2.78, 2.66 | 0.25 |
| `opaque`, cut to 5 ms: fresh payloads | 32 | 9.36, 9.01, 9.37 | 7.11, 6.85, 6.93 | 4.9 |
| `hpcc-2ms`: telemetry and PFC | 13 | 6.66, 6.05, 6.24 | 12.0, 11.0, 11.4 | 1.8 |
| `rdma`: large writes, 128 hosts on one core | 6.3 | 5.58, 5.45, 5.56 | 0.87, 0.85, 0.87 | 0.10 |
| `rdma-polling`: that with players that never sleep | 6.3 | 6.07, 5.91, 6.01 | 0.95, 0.93, 0.95 | 0.10 |
| `rdma-fresh`: `rdma` with fresh payloads | 6.3 | 26.9, 25.9, 26.5 | 4.25, 4.07, 4.17 | 3.6 |

Other tenants took 2% of the cores' time in the release's first round, and under 0.2% in all others. The two builds gave the same digests, except for TCP.
**Every target for a gain is missed.**

| Case | The release: wall, s | Core-µs | GB | Gain | Target |
|---|---|---|---|---|---|
| `reference` | 131.5, 111.4, 117.4 | 5.51, 4.93, 5.13 | 2.7 | 1.44 | 2 |
| `tcp-10ms` | 23.0, 20.2, 20.8 | 9.52, 8.72, 9.04 | 5.6 | 1.40 | 1.8 |
| `rpcs` | 10.50, 9.19, 9.35 | 39.6, 36.6, 36.3 | 2.2 | 1.14 | 2 |
| `daily`, 20 ms | 5.72, 4.97, 4.91 | 4.38, 3.92, 3.89 | 0.28 | 1.50 | 2 |
| `opaque`, 5 ms | 10.64, 9.93, 9.86 | 8.51, 8.08, 8.00 | 4.2 | 1.06 | 1.6 |
| `hpcc-2ms` | 10.68, 10.48, 10.83 | 19.1, 19.1, 19.7 | 2.1 | 1.71 | 2.5 |

`opaque` takes more memory, 4.9 GB. TCP meets its target of under 5 GB. RDMA meets 1.3 core-µs a packet, and 1.5 times that with polling, but misses 2.5 with fresh payloads.

| Local workers | The release: dilation | Gain | Target |
|---|---|---|---|
| 1 | 951, 949, 905 | 1.71 | |
| 4 | 1,834, 1,721, 1,718 | 1.79 | 2.2 |
| 16 | 1,832, 1,965, 1,876 | 1.48 | 2.2 |
| 32 | 2,442, 2,239, 2,096 | 1.63 | 2.2 |
| 16, causal | 1,385, 1,327, 1,337 | 1.38, at 1.74 times one worker's dilation | 2, at 1.5 times |
| 16, causal with PFC | 2,127, 1,909, 1,794 | 1.78 | |
| 16, fresh payloads | 4,913, 6,369, 4,675 | 1.37 | 1.8 |

Earlier builds of 0.3.0 were timed in other sittings, which cannot be compared with this one. The reference took 76 s on 28 cores of an EPYC of family 25, in one run.
On a Zen 5 machine with `--no-rebalance`, the dilation was 637 (550–660) on 4 workers, 737 (703–776) on 16, 792 (744–803) on 32, and 1,879 (1,860–2,026) on 16 with fresh payloads.

## Method

Commit 30ee8aa (model 5) ran `reference`, `tcp-10ms` and `linux-10ms`. The other cases are of b3740db (model 4), and were not run again.
Each commit alternated with 682950d three times in a sitting of its own, on a KVM guest with 32 virtual cores of an AMD EPYC of family 25, without AVX-512.
Each had its own guests and defaults (strict sync, the audit and checkpoints on), and seed 90417. Every run but the recoveries, which are stopped early,
passed `slowlight verify`. Each build gave one digest for a case.

In 30ee8aa's sitting other tenants took under 0.2% of the cores' time. Still, equal runs differed by up to 1.27 times, and the first pair, which had no warm-up, was mostly the slowest.
**In b3740db's they took 5 to 16%, more from 682950d than from b3740db, and equal runs differed by up to 1.7 times.** So its ratios of
wall times are rough, and probably too low. Those of CPU time are steadier. Times of different sittings cannot be compared.

| Measure | Meaning |
|---|---|
| Wall | From launch to exit, with set-up and the drain. `verify` takes about 2 s more for the reference. |
| Core-µs | The run's CPU time, with guests and spinning, over the data packets that the flows need. Control packets and retransmissions earn nothing. |
| Ratio | The newer commit's median over 682950d's |
| GB | The most memory of the run's processes, in any of the runs |

`bench/cases.py` defines the cases. In a checkout of each commit, after `make`:

```sh
F=examples/fattree-4096.yaml
build/slowlight kernel $F --set host.stack=linux
bench/run.py reference reference-10ms tcp-10ms linux-10ms --seed 90417
bench/run.py reference-10ms --seed 90417 --set host.per_process=32
time build/slowlight run $F --set seed=90417 --set traffic.duration=20ms --set traffic.measure.from=0s --local 4
bench/recovery.py $F --kill-at 25 -- --local 4 --set seed=90417
```

## Figures

Every run is listed, in order. All cases have 4,096 hosts.

| Case | Wall, s: 682950d | 30ee8aa | Ratio | Core-µs: 682950d | 30ee8aa | Ratio | GB: 682950d | 30ee8aa |
|---|---|---|---|---|---|---|---|---|
| `reference`: 100 ms, 652 million packets | 74.4, 71.3, 68.5 | 115.5, 101.8, 95.7 | 1.43 | 3.34, 3.19, 3.07 | 5.17, 4.54, 4.28 | **1.42** | 2.4 | 2.8 |
| `tcp-10ms`: the TCP flow player | 14.7, 15.0, 13.7 | 19.3, 18.9, 18.4 | 1.29 | 6.16, 6.27, 5.77 | 8.37, 8.25, 7.99 | **1.34** | 4.7 | 5.7 |
| `linux-10ms`: Linux's DCTCP | 56.7, 48.9, 44.8 | 59.0, 54.4, 52.8 | 1.11 | 20.91, 19.71, 18.78 | 23.68, 22.95, 22.85 | **1.16** | 25.4 | 28.5 |

The two builds' wall times for `linux-10ms` overlap. The next two tables are of model 4, in the noisy sitting:

| Case | Wall, s: 682950d | b3740db | Ratio | Core-µs: 682950d | b3740db | Ratio | GB: 682950d | b3740db |
|---|---|---|---|---|---|---|---|---|
| `reference-10ms` | 15.2, 9.0, 12.9 | 13.5, 16.5, 16.0 | 1.24 | 4.30, 3.57, 4.14 | 5.37, 6.15, 5.86 | **1.42** | 2.0 | 2.3 |
| That with `host.per_process: 32` on both | 14.8, 15.1, 12.7 | 17.7, 10.3, 13.3 | 0.90 | 4.30, 4.48, 4.21 | 4.68, 3.90, 4.23 | **0.98** | 2.0 | 2.0 |

These two have CPU seconds, from `summary.json`:

| Case | Wall, s: 682950d | b3740db | Ratio | CPU, s: 682950d | b3740db | Ratio |
|---|---|---|---|---|---|---|
| 20 ms of the reference on four local workers | 66.5, 67.6, 76.2 | 54.1, 56.6, 58.7 | 0.84 | 1,521, 1,667, 2,008 | 1,601, 1,694, 1,734 | 1.02 |
| 2 ms of DCTCP on 24 cores, with seed 7 and [the settings of the comparison with Unison](../docs/peers.md) | 4.30, 3.50, 2.90 | 4.31, 4.07, 3.84 | 1.16 | 48.9, 45.5, 42.4 | 66.2, 64.3, 61.4 | 1.41 |

The row with `host.per_process: 32` is the cost of all fixes up to b3740db but the process for each host: none that these runs can show.
The other cases, and model 5, were not timed with shared processes.
The target of 3 core-µs a packet for the reference is **missed**, and so is that of under 5 GB for `tcp-10ms`.

## Model 2 against release 0.1.0

**These figures are of older commits.** They are the only comparison with 0.1.0, and the only figures of the cases that are not above.

Commit 8290905, shortly before 682950d, alternated with 0.1.0 (52e69f3) three times on the same kind of machine, with 0.1.0's guests, seed 90417 and up to 32 hosts to a process.
Other tenants took up to 8% of the cores' time during the first pair and 0.1.0's second reference, and under 1% after that. Here wall time includes `verify`, and CPU and memory
are the whole machine's. The gain is 0.1.0's wall time over that of the run which followed it: the median of the pairs, and their range.
A dash is a run that was not made. All cases but `daily` have 4,096 hosts, and `--set traffic.duration=5ms --set traffic.measure.from=0s` cuts one short.

| Case | Wall, s: 0.1.0 | 8290905 | Core-µs: 0.1.0 | 8290905 | GB: 0.1.0 | 8290905 | Gain | Target |
|---|---|---|---|---|---|---|---|---|
| `reference`: 100 ms, 652 million packets | 118.2, 124.5, 102.2 | 83.2, 72.5, 65.8 | 5.20, 5.22, 4.64 | 3.54, 3.26, 2.93 | 2.5 | 2.3 | **1.55** (1.42–1.72) | 1.8×: **missed**. 3 core-µs: **missed** in two runs of three |
| 5 ms of that | 7.77, 7.07, 6.85 | 5.66, 4.54, 4.77 | 5.7, 5.2, 5.1 | 4.0, 3.2, 3.5 | 1.7 | 1.8 | 1.44 (1.37–1.56) | |
| 5 ms with the shared buffer and PFC of `pfc-10ms` | 15.84, 12.44, 12.15 | 6.32, 5.54, 5.72 | 8.1, 6.9, 6.6 | 4.4, 4.0, 4.2 | 2.0 | 1.6 | 2.25 (2.12–2.51) | 1.2× the row above: barely met, at 1.12, 1.22 and 1.20 |
| Its `verify` alone | 3.11, 2.98, 3.03 | 0.10, 0.08, 0.08 | | | | | | As quick as the plain switch's 0.15 s: met |
| `opaque`, 5 ms: fresh payloads | 11.24, 9.55, 9.39 | 9.97, 7.55, 7.34 | 8.3, 7.5, 7.5 | 7.4, 6.2, 5.9 | 5.0 | 3.9 | 1.26 (1.13–1.28) | 1.6×: **missed** |
| `tcp-10ms`: the TCP flow player | 26.5, 22.1, 22.3 | 17.2, 12.7, 13.4 | 10.5, 9.1, 9.2 | 7.0, 5.5, 5.8 | 9.2 | 4.9 | 1.66 (1.54–1.73) | 1.8×: **missed**. Under 5 GB: met |
| `daily`, 20 ms: 320 hosts, MTU 1,500 | 6.61, 5.50, 5.67 | 5.75, 4.84, 4.76 | 6.1, 5.4, 5.4 | 5.6, 5.3, 5.2 | 0.2 | 0.3 | 1.15 (1.14–1.19) | 1.6×: **missed** |
| 2 ms of the reference at MTU 1,500, with `--payload 1400` | 6.26, 4.77, 4.87 | 5.27, 3.81, 3.70 | 3.4, 2.9, 2.9 | 2.8, 2.3, 2.2 | 1.7 | 1.8 | 1.25 (1.19–1.32) | 1.6×: **missed** |
| `rpcs`: 100-byte flows | 8.73, 7.67, 8.19 | 7.74, 6.59, 6.85 | 29.8, 25.1, 27.6 | 24.4, 20.0, 20.6 | 1.9 | 2.3 | 1.16 (1.13–1.20) | 2.5×: **missed** |
| `idle`, 100 ms | 2.43, 2.32, 2.35 | 2.70, 1.92, 1.77 | 23, 21, 22 | 25, 17, 17 | 1.1 | 1.2 | 1.21 (0.90–1.33) | 2.5×: **missed** |
| `incast`: mostly starting and ending the hosts | 1.06, 0.97, 1.02 | 0.64, 0.54, 0.56 | 309, 284, 297 | 159, 141, 133 | 1.1 | 1.0 | 1.80 (1.66–1.82) | 2.5×: **missed** |
| Starting and ending alone: one flow of 100 bytes | 0.93, 0.88, 0.86 | –, 0.45, 0.46 | | | 1.0 | 1.1 | 1.87, 1.96 | Under 0.4 s: **missed** |
| 2 ms of the reference with `host.per_process: 1` | 5.55, 3.93, 3.76 | –, 3.42, 3.59 | 7.4, 6.1, 5.8 | –, 5.7, 6.2 | 1.6 | 1.9 | 1.05, 1.15 | |

`verify` takes about 1.5 s of the reference's time. **All of `daily`'s gain is in `verify`**, which takes 0.02 s against 1.4: the run itself takes 9 to 15% longer than 0.1.0's.

These were measured at earlier commits, the two libraries on a busy machine. The links lead to the single runs.

| Case | Commit | Measured | Target |
|---|---|---|---|
| [Guests that never sleep](packet-cost.md#against-010), stopped at 2 ms | d316409 | 2.8 s, or 1.3 times the time of guests that sleep | 1.5×: met |
| The CPU time of their fruitless calls | d316409 | 31 ns each, with the guest's own loop | 20 ns: **missed** |
| [usrsctp](sparse-work.md#transports-that-we-did-not-write) on 1,024 hosts and 16 cores | e3f9e6c | 9.6 and 9.5 s, against 0.1.0's 12.8 and 11.5. Slowlight's share of the CPU time is 34 to 35%, against 51%. | No slower: met, though 4% slower in one pair on 8 cores, at c1b5bfb. A share smaller by a third: narrowly **missed** |
| ngtcp2, likewise | e3f9e6c | 10.4 s against 16.7, and a share of 44% against 71% | Both met |
| [32,768 hosts](starting-hosts.md#reached-and-what-is-left) with a program each, and 20 µs of traffic | Recorded in 7d708b8 | 7.6 s, and 26 s of CPU | Runs with 4,096 descriptors and 32,768 process ids: met |

Part of the fall in those shares is no gain: the two libraries' own code takes 18 to 35% longer than under 0.1.0.
`hadoop`, a second of the reference, fewer threads and the fabric alone have [only 0.1.0's figures](speed-of-0.1.0.md).

## What makes a run cheap or dear

The shares in this table are of model 2 or earlier, but for the second row's, which is of model 4.

| Cause | Effect | Measured in |
|---|---|---|
| Waking hosts | Links of 2 µs let a busy host run for only a few microseconds at a time, and it wakes with cold caches. About 60% of a packet's cost is waiting for memory. | [packet-cost.md](packet-cost.md) |
| A process for each host | Hosts that fork, or run Linux's stack, need one. On 10 ms of the reference it takes about 1.4 times the CPU of hosts that [share processes](../docs/programs.md#several-hosts-in-one-process). | [Above](#figures) |
| Payloads | A buffer that a program sends again and again is stored once, over UDP or TCP. Fresh payloads, as under encryption, take about 1.8 times the CPU and twice the memory. | [packet-path.md](packet-path.md), [tcp-repeats.md](tcp-repeats.md) |
| Shared buffers | Their ports run as plain ones do while no threshold is near, but the switch is still [one element](../docs/architecture.md#elements-and-threads). | [ports-apart.md](ports-apart.md) |
| Tiny flows | Each is parsed, allocated and reported by the guest, whose own code is a third of `rpcs`. | [packet-cost.md](packet-cost.md#tiny-messages) |
| Few busy hosts | Their work is one serial chain, so more cores gain little. That holds for `idle`, and for the drain of any run. | [sparse-work.md](sparse-work.md) |
| Short runs | Starting and ending the hosts is mostly serial steps and flushes. If each of 4,096 hosts writes a file, that adds 0.6 s, and seconds on a busy disk. | [starting-hosts.md](starting-hosts.md) |

## Recovery

One of four local workers was killed 25 s into the reference, by [the method above](#method).

| | 682950d | b3740db |
|---|---|---|
| From the kill to new progress, s | 4.5, 7.2, 6.7 | 5.9, 8.4, 15.1 |
| Of which restore, s | 0.9, 1.2, 1.1 | 1.0, 1.0, 0.9 |
| Of which replay, s | 3.4, 5.7, 5.4 | 4.4, 6.9, 14.0 |
| Virtual time from the checkpoint to the last commit, ms | 2.5, 1.2, 1.5 | 0.7, 1.1, 2.7 |
| Checkpoints' share of the run | 1.9, 1.9, 1.8% | 1.2, 1.0, 0.9% |

The median recovery takes 1.25 times as long. For each virtual millisecond, the median replay takes 1.7 times as long; the cause was not looked for.

**The rest is of model 2, as recorded in 989fee3.** With its default options, on separate machines of 8 cores, one run each: `bench/recovery.py examples/fattree-4096.yaml --kill-at 90`, and for the
second and third rows the same by hand with `--listen`. The last row is from 8 cores of a shared machine. The time is from the failure's detection to new progress.

| Run | A pause | Share of the run | A failure | Of which restore and replay |
|---|---|---|---|---|
| The reference on one machine | 0.36–0.63 s | 2.5% | 11.8 s | 6.8 and 5.0 s |
| The reference on four, one lost with its disk | 0.12–0.27 s | 1.1% | 10.3 s | 4.6 and 5.6 s |
| 1,024 of its hosts on one, from the coordinator's copy | 0.07–0.14 s | 1.0% | 5.4 s | 2.6 and 2.7 s |
| 1,024 hosts with [Linux's stack](../docs/linux.md) and DCTCP | 3.4 s | one in 48 s | 16.9 s | 4.0 and 12.9 s |

The replay depends on where the failure falls between two checkpoints. Those were 13 to 18 s apart for the reference, so on one such machine the worst case is
about 25 s. With Linux's stack they are over a minute apart. `--checkpoint-every` sets that time.

The coordinator uses 0.15 s of processor time for each virtual millisecond of the reference, and 0.04 s on its busiest thread
(`bench/coordinator.py examples/fattree-4096.yaml --from-ms 6 --to-ms 13 -- --epoch 2s`, two runs).

## Beside htsim

**This was measured for release 0.1.0, and not since,** on one core of the kind of machine, and with the fabric and flows, of [the comparison with Unison](../docs/peers.md).

| One core, 0.4 ms | Data packets | Running, s | Packets a second | Against htsim | From launch to exit |
|---|---|---|---|---|---|
| htsim, UEC | 0.80 million | 84.2 | 9,500 | | |
| Slowlight, bundled transport (two runs) | 0.78 million | 7.9, 8.7 | 90,000–99,000 | 9.5–10.4× | 7.6–8.2× |

That is ultraethernet/uet-htsim at 40ccb05, with a counter of data packets at its sinks: `htsim_uec -mtu 4150 -linkspeed 100000 -end 400`, with its
default spraying and trimming. Its set-up is not counted.
