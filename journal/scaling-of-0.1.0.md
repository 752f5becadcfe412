# How 0.1.0 scaled, run by run

The single runs of that release, on the two-core machines that [the figures of model 2](scaling-of-model-2.md#measurements-of-release-010) describe. The designs are in
[exchanging-windows.md](exchanging-windows.md), [placement.md](placement.md), [dilation-and-lookahead.md](dilation-and-lookahead.md) and
[predicting-a-run.md](predicting-a-run.md).

## A strict window

Milliseconds for 2 µs. Two figures are two runs; up to 16 machines, they are on different ones. One machine's figure is the median of three
machines. The aim for the ratio was 1.3, and one run met it.

| Case | Machines | Window | Mean compute | A machine sends | Bare exchange | Ratio | Speed-up |
|---|---|---|---|---|---|---|---|
| Reference | 1 | 31.3 (28.4–37.6) | | | | | |
| | 4 | 17.5, 16.6 | 11.4, 11.3 | 62 kB | 1.3, 1.1 | 1.9, 1.9 | 1.8, 1.9 |
| | 16 | 9.8, 9.8 | 3.8, 3.7 | 29 kB | 2.9, 3.5 | 2.0, 1.8 | 3.2, 3.2 |
| | 64 | 10.9, 11.1 | 2.5, 2.4 | 11 kB | 6.4 | 1.6, 1.6 | 2.9, 2.8 |
| | 256 | 11.4 | 0.9 | 6 kB | 8.3 | 1.35 | 2.8 |
| Opaque | 1 | 40.4 (29.2–45.5) | | | | | |
| | 4 | 80.9, 71.0 | 37.9, 38.7 | 6.7 MB | 46.4, 51.4 | 1.4, 1.15 | 0.5, 0.6 |
| | 16 | 29.8, 28.2 | 8.5, 8.4 | 2.1 MB | 17.7, 15.2 | 1.5, 1.6 | 1.4, 1.4 |
| | 64 | 15.3, 14.9 | 4.0, 3.7 | 560 kB | 10.0 | 1.4, 1.4 | 2.6, 2.7 |
| | 256 | 35.8, 35.8 | 1.5, 1.4 | 144 kB | 8.3 | 4.3, 4.3 | 1.1, 1.1 |
| 512 hosts a machine | 1 | 2.5 (2.4–2.6) | | | | | |
| | 4 | 8.6, 8.5 | 5.6, 5.3 | 32 kB | 1.0, 1.1 | 2.4, 2.4 | 1.2, 1.2 |
| | 16 | 17.9, 15.0 | 7.5, 6.7 | 54 kB | 3.2, 2.6 | 3.1, 2.9 | 2.2, 2.7 |
| (32,768 hosts) | 64 | 25.8, 27.1 | 8.6, 8.6 | 72 kB | 9.1 | 2.2, 2.3 | 6.2, 5.9 |

The runs on 256 machines were made 20 minutes before the others, on a slightly older build; 16 of those machines had four cores, and ran two
threads. The ratios are uncertain: within that half hour one machine also took 20.9–26.6 ms for the reference, and a bare exchange on 64 took
3.7 ms beside a window of 9.1, a ratio of 2.2. With checkpoints and rebalancing left on, an 8 ms cut of the reference took 14.3 ms a window on
16 machines, all included.

## Causal sync

| Machines | Strict | Causal | An exchange gains | Causal is faster by |
|---|---|---|---|---|
| 16 of four cores | 9.7, 8.9, 9.0 | 3.3, 2.5, 2.6 | 11.5–11.9 µs | 3.0, 3.6, 3.5 |
| 16 | 9.8, 9.8 | 3.9, 3.7 | 11.5 µs | 2.5, 2.7 |
| 64 | 10.9, 11.1 | 6.7, 7.4 | 4.0 µs | 1.6, 1.5 |

## The exchange against the naive scheme

Milliseconds a window, and the share of it that a partition is idle. The naive scheme is a frame to every neighbour and then a central barrier:
`build/bench/exchange/exchange_bench examples/fattree-4096.yaml --local N naive:2:200:20 auto:2:200:20`.

| Partitions | Each partition's window | Naive | Slowlight |
|---|---|---|---|
| 256 machines | nothing | 20.3 (100%) | 8.0 (100%) |
| | 20 µs of work, data for two peers | 20.1 (100%) | 8.8 (100%) |
| | 400 µs of work, data for all 30 neighbours | 18.8 (98%) | 8.7 (95%) |
| 1,000 processes on 16 cores | nothing | 74.0 (100%) | 5.1 (100%) |
| | 20 µs of work, data for two peers | 76.5 (100%) | 9.8 (100%) |
| | 400 µs of work, data for all neighbours | 102.8 (100%) | 76.4 (99%) |

## An incast of fresh payloads

| Workers | Into the hot machine in a window, without the incast | With it | Dilation rises by, in each pair |
|---|---|---|---|
| 16 on one machine | 22 kB | 49 kB | 3, 3, 1, 4, 1% |
| 64 on one machine | 11 kB | 49 kB | -4, 6% |
| 14 separate machines | 28–41 kB | 59–68 kB | 26, 3, 7% |
| 16 separate machines | 22–25 kB | 49–61 kB | 10, 2, -1, 5, -3% |
| 64 separate machines | 9–19 kB | 45–54 kB | 4, -2, 15, -1% |

## Rebalancing

Seconds for whole runs, of 1,024 hosts unless a row says otherwise.

| Case | Workers | Static | Rebalanced | Moves |
|---|---|---|---|---|
| Zipf-hot hosts that move every 2 ms | 16 on one machine | 12.8, 13.4 | 14.1, 12.5 | none |
| The same | 8 on one machine | 20.2 | 21.8 | none |
| One pod of eight at line rate | 8 on one machine | 17.7, 25.7 | 14.5, 18.3 | 1 |
| That for 20 ms, less set-up and the move (2.6 s) | 8 separate machines | 63, 55 | 50, 56 | 1 in the second; the first was not counted |
| Two workers of eight at half speed | 8 on one machine | 32.9 | 26.2 | 1 |
| 30 ms of the reference (4,096 hosts), each run on other machines | 16 separate machines | 203 | 206 | 1 |

After the move, a window took 1.5 ms in place of 3.1 with the hot pod, and 4.1 in place of 5.7 with the slow workers.

## Pacing

| Disturbance | Epochs within 2% | The factor |
|---|---|---|
| None | 12 of 12 | 220 |
| None, or a mild cap on one NIC, on four separate machines | 226 of 226 | 2,327 |
| None, for 4 ms of the reference at `dilation: 7000`, with two checkpoints of 0.2–0.3 s | 26 of 26 | 7,000 |
| A worker stopped for 2 s | all but that one | 220 |
| Ten times the load | all but the two that raised it | 220, 566, 910, 257, 220 |
| Loopback capped at 20 Mb/s for 5 s | all but the one that raised it | 220, 880, 229, 220 |

## `plan`

Predicted over measured time. Six of the 23 miss the aim of 30%.

| Sampled on | Run on | Web search | Causal | Opaque | Hadoop | Reference |
|---|---|---|---|---|---|---|
| 1, 2, 4 and 12 workers of one busy machine | 8 | +27% | +8% | +23% | 0% | |
| 1, 2, 4 and 16 of them, on 16 cores | 8 | +67% | +14% | +6% | +44% | |
| Up to 20 separate machines | 4 | +5% | +31% | +102% | +32% | +19% |
| | 8 | +3% | +24% | -1% | +42% | +13% |
| | 16 | -2% | +23% | +17% | +23% | +10% |

Its projection for a 10 Gb/s LAN was sampled twice, on one busy machine. The samples differ by half for one machine, and by a tenth for many:

| Machines | 1 | 4 | 16 | 64 | 128 | 256 | 512 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| Reference | 667 | 496 | 174 | 82 | 66 | 55 | 54 | 61 |
| The same, sampled again | 1,012 | 502 | 188 | 90 | 73 | 60 | 57 | 64 |
| Opaque | 1,076 | 1,277 | 443 | 166 | 115 | 85 | 72 | 74 |
