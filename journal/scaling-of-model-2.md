# Scaling figures of model 2 and of 0.1.0

All are older than model 3, which gave each host a process of its own by default. [Another page](speed-of-earlier-models.md#many-workers) has the later ones.

## Splitting one machine

The reference on 32 cores with `--local N --no-rebalance` and seed 9121, cut at 3 ms (2 with fresh payloads, 20 for the slice). A build with the engine of 26cdef4 alternated with release 0.1.0.
Each figure is the median of three runs, as the dilation over the second half, and an experiment had one digest on all placements.

| Workers × threads | Dilation, and its range | Against | Aim | Threads busy |
|---|---|---|---|---|
| 1 × 32 | 576 (572–672) | 0.1.0's 960 (894–1,106) | | 90% |
| 2 × 16 | 1,015 (994–1,054) | 1.06 times that 960 | 1.4: met | 74% |
| 4 × 8 | 1,115 (1,075–1,291) | 1.16 | 1.4: met | 73% |
| 16 × 2 | 1,321 (1,321–1,424) | 1.38 | 1.4: met | 61% |
| 32 × 1 | 1,377 (1,369–1,604) | 1.43 | 1.4: **missed** | 58% |
| 1,024 hosts on 8 × 4 | 317 (289–372) | 1.49 times the same build's one worker | 2.5: met | 56% |
| Fresh payloads on 16 × 2 | 5,315 (5,119–6,298) | 0.1.0's 5,174 | Half: **missed** | 67% |
| The slice: 112 hosts on 28 × 1 | 221 (125–231) | 0.1.0's 240 | 75: **missed** | 14% |

The slice's time goes by the shape that its workers choose: 125 with a ring, and 221 or more with all to all.

## Separate machines

The machines are virtual, with eight cores (AMD EPYC), and 2 to 3 ms apart through tunnels that use their own cores. That is far slower than a LAN, and
their speeds differ and drift. Each figure is one run of 3 ms (1 ms with fresh payloads), as the dilation over its second half. Release 0.1.0 ran in turn on the same machines, with
seven threads. Commit cf965a2 had its default options. Every run passed `verify`, and cf965a2's had one machine's digest.

```sh
bench/scaling.py reference opaque causal --stop-us 3000 --hosts 4096 -- --listen 0.0.0.0:7000 --workers N
build/bench/exchange/exchange_bench examples/fattree-4096.yaml --local N auto:neighbours:30000:0
```

The second command times Slowlight's own exchange alone. The table's bare exchange is `bench/bare_exchange`: the same bytes over plain sockets.

| Case | Machines | 0.1.0 | cf965a2 | Its compute + waiting for the slowest + exchange | A bare exchange | Aim |
|---|---|---|---|---|---|---|
| **The reference** | 1 | 3,840 | 2,130, 2,190 | | | |
| | 4 | 4,770–5,520 | 1,930, 2,130, 2,170 | 870 + 380 + 800 | 690 | 2,180: met |
| | 16 | 3,650, 4,290 | 2,320, 2,550 | 350 + 390 + 1,500 | 1,430 | 2,050: **missed** |
| | 32 | 3,680 | 3,280, 3,910 | 280 + 460 + 2,420 | 2,060 | 2,640: **missed** |
| **Shared buffer and PFC** | 1 | | 2,370 | | | |
| | 16 | 4,990 | 2,850 | 390 + 450 + 1,920 | 1,430 | 2,080: **missed** |
| **`sync: causal`** | 16 | 1,240 | 850, 860 | 250 + 280 + 290 | 100 | 620: **missed** |
| **Fresh payloads** | 1 | | 3,800 | | | |
| | 16 | 13,230 | 8,430, 8,680 | 1,020 + 1,870 + 5,170 | 5,730 | 6,880: **missed** |

The aim is 1.2 times a bare exchange, plus 2.5 times an even share of one machine's time. For causal sync it is half of 0.1.0's, and for fresh payloads the first term alone.
The causal runs had the same exchange as fe099ad.

**On this network, strict sync gains nothing from more machines but room. Causal sync, with a pod for each machine, does.** The whole reference, from launch to verified:

| Machines | Sync | Seconds |
|---|---|---|
| 1 | | 240 |
| 16 | causal | 108: 2.2 times as fast, where the aim is 3 |
| 16 | strict | No faster than one: about 230 for the first 96 ms |

A dilation of 20, the long-term aim, leaves 40 µs for a strict window. [The journal](window-roofline.md) says what lies between.

### Losing packets

256 hosts on nine machines of two cores, at MTU 1,500, with one thread each. The aim that 1% loss costs a fifth is **just missed**, at 21% by the means and 27% by the medians.

| Dilation | No loss | 1% loss |
|---|---|---|
| With UDP | 1,680, 1,680, 1,890 | 2,000, 2,140, 2,200 |
| With TCP alone | 1,570, 1,850 | 3,690, 4,680 |

## Measurements of release 0.1.0

**These have not been repeated since.** [The journal](scaling-of-0.1.0.md) has the single runs, and sizes up to 256 machines.

Unless it says otherwise, the machines are virtual, with two cores (Zen 5), and about 2 ms apart through tunnels that use their
own cores and carry 1 to 1.3 Gb/s. Their speed differs up to threefold, and drifts, so small differences
mean nothing. A range spans the repeats. Every run passed `verify`, and each experiment had one digest on all sizes that ran it.

On one machine, 1,000 workers give the digest of one and keep the skew bound, also if one is paused or killed:
`bench/scaling.py traced --stop-us 300 --fault kill -- --local 1000`.

### Hot spots

64 open-loop senders of fresh payloads flood one host, on top of the reference. They offer it 1.6 MB a window, and the fabric
can deliver 25 kB of that. Alternating pairs of runs: `bench/hot_spots.py incast --repeats 5 -- --local 16 --threads 1`.

| Workers | Into the hot machine in a window, without the incast | With it | Dilation rises by |
|---|---|---|---|
| 16 on one machine | 22 kB | 49 kB | 1 to 4% |
| 14 or 16 separate machines | 22–41 kB | 49–68 kB | −3 to 26%, with a median of 4% |
| 64 separate machines | 9–19 kB | 45–54 kB | −2 to 15% |

### Rebalancing

Seconds for whole runs, of 1,024 hosts but for the last: `bench/hot_spots.py zipf racks slow -- --local 8 --threads 1`.

| Case | Workers | Static | Rebalanced |
|---|---|---|---|
| One pod of eight at line rate | 8 on one machine | 17.7–25.7 | 14.5–18.3 |
| Two workers of eight at half speed | 8 on one machine | 32.9 | 26.2 |
| Zipf-hot hosts that move every 2 ms | 16 on one machine | 12.8–13.4 | 12.5–14.1, with no move |
| 30 ms of the reference | 16 separate machines | 203 | 206 |

It pays where racks stay hot or a machine stays slow. Zipf-hot hosts fall evenly on the partitions, and a link's rate limits their heat.
On shared machines most of the waiting comes from speeds that keep changing, which no placement cures.

### Pacing

256 hosts on four workers, at 1.5 times the factor that they need, with checkpoints and the digest of the unpaced run:
`tools/isolated bench/pacing.py steady pause burst cap --ms 50 -- --local 4 --threads 1`.

| Disturbance | Epochs within 2% | The factor |
|---|---|---|
| None | all | 220 |
| A worker stopped for 2 s | all but that one | 220 |
| Ten times the load | all but the two that raised it | 220, 566, 910, 257, 220 |
| Loopback capped at 20 Mb/s for 5 s | all but the one that raised it | 220, 880, 229, 220 |

### The accuracy of `plan`

Predicted over measured time, on sizes that it did not sample. The experiments have 512 hosts and 4 ms of traffic, but for a 2 ms cut of
the reference: `bench/plan_accuracy.py small causal opaque hadoop -- --threads 1 --local 12`.

| Sampled on | Predictions | Error | Within the aim of 30% |
|---|---|---|---|
| Workers of one busy machine | 8 | 0 to +67% | 6 |
| Up to 20 separate machines | 15 | −2 to +102%, with a median of +19% | 11 |

`plan` errs on the long side. A sample lasts seconds, while these machines' speeds drift twofold, and the few that are sampled
may be faster or slower than the rest.

### Projection: 1,000 machines on a 10 Gb/s LAN

**This is a projection, not a measurement.** Seconds for the whole 100 ms, on 4-core machines 50 µs apart, from samples on one
busy machine: `slowlight plan examples/fattree-4096.yaml --local 8 --threads 2 --round-trip 50us --nic 10Gbps --cores 4`.

| Machines | 1 | 4 | 16 | 64 | 128 | 256 | 512 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| The reference | 667–1,012 | 496–502 | 174–188 | 82–90 | 66–73 | 55–60 | 54–57 | 61–64 |
| With fresh payloads | 1,076 | 1,277 | 443 | 166 | 115 | 85 | 72 | 74 |

**More machines stop helping at about 256**, or 512 with fresh payloads, and gain little after 64. The run has 57,000 windows
however many machines share them, and each costs most of a millisecond in hops and messages. By 256 machines that outweighs the
compute. On a network with millisecond round trips the same point comes at about 16. Beyond it, use the rest for other
experiments with `slowlight sweep`, or for more hosts.
