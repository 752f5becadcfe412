# RDMA loads that nobody had tuned

**Problem.** The training step had become five times as fast, and other RDMA loads 0.9 to 1.3 times. Four cases were put in `bench/cases.py` before any profile, each on a network of an odd shape and unequal latencies.
The target was 1.5 times as fast as be98bc9b on one core. **All four miss it.** One change was kept, and no digest moved.

## Where the time goes

Shares of the forty largest functions in one sampled profile each, with 03d19ffa, on a busy Zen 5 without hardware counters. *The way to NICs* is prefetching, and what each turn of a host costs before its packets. *Hosts* are the player, the runtime and the real kernel.

| Case | Switches and their agenda | Of that, routes | NICs | The way to NICs | Hosts |
|---|---|---|---|---|---|
| `rdma-mixed` | 33% | | 20% | 17% | 18% |
| `rdma-trimmed` | 26% | | 26% | 16% | 19% |
| `rdma-flapping` | 42% | 19% | 14% | 13% | 17% |
| `rdma-dragonfly` | 16% | 3% | 11% | 9% | 42% |

Routes around failed links were the only hot spot. While any link was avoided, each packet at each hop searched a map of periods, a table of racks and the list of failed links, and copied its ports.
Each switch now keeps its latest lists in a `RouteMemo` of at most 256 entries, or 6 kB. A switch that routes by its tree has none.

## What each change gains

CPU from launch to exit, on runs cut to a third or less. The builds took turns of 0.15 s on one core, and equal ones gave 0.97 to 1.00.

| Change | Gain, by itself | Kept |
|---|---|---|
| `RouteMemo` | Flapping 1.13, the dragonfly 1.01 | Yes |
| A sorted list of ports' turns, in place of the heap | Mixed 0.97 to 1.01 | No |
| Long queues are prefetched a slot ahead, and not whole | Mixed 1.02. With the next two, `training-narrow` 0.95. | No |
| Copies of the per-packet path without the tests for meters, weights and own code, and no queue at an idle port | Mixed 1.01 to 1.04, and nothing elsewhere | No |
| Less prefetching for up to 256 NICs | 0.98 to 1.07 | No |
| The last three together, with only the longest queues left unfetched, on a quiet machine | Mixed 1.04 to 1.07, `training-narrow` 0.90 to 1.01 | No |
| No draw of a companion for a mark that is certain | 0.99 | No |
| Cores and aggregation switches wait until they can move by a whole link's delay | Mixed 1.02, and a run with other latencies hung | No |
| Huge pages for the heap, by malloc's tunable | 1.00 to 1.02 | No |

## Against the target

Times as fast as be98bc9b, with three new seeds on a quiet machine of 32 cores. The first four are CPU time on a core each, with 15 runs at once. The last two are wall time on all cores.
The build also had the other changes of its day, to epochs and records. In the first round all runs were a third slower.

| Case | Gain |
|---|---|
| `rdma-mixed` | 1.00, 1.01, 0.96 |
| `rdma-trimmed` | 1.13, 0.98, 0.96 |
| `rdma-flapping` | 1.02, 1.17, 1.16 |
| `rdma-dragonfly` | 1.11, 1.06, 1.08 |
| `reference-10ms` | 1.03, 0.98, 1.02 |
| `training-25ms` | 1.00, 0.98, 0.97 |

Variants that were not tuned on ran once each, taking turns with 03d19ffa and giving its digests. Flapping gained 1.10 with sprayed NSCC on another tree, 1.17 with adaptive routing and 1.11 with flowlets, and nothing on the dragonfly.

## What stands in the way

With hosts as they are, 1.5 needs the rest at 0.6 of its cost, and on the dragonfly at 0.43.

- **Batches are small.** Hosts 0.6 µs from their switch take steps of 1.2 µs, in which a NIC has two or three packets. That is not all of it: with every link at 3.1 µs, mixed was only 1.2 to 1.4 times as fast.
- **Congestion ends the shortcuts.** A mark takes a packet out of the NIC's steady loop, and a pause makes a switch's ports run together, which is 21% of mixed. A packet there costs 1.9 µs. With flows of 20 MB and no incast it costs 0.9, and in `rdma` 0.5.
- **Short flows wake hosts.** Mixed switches processes seven times for each flow, and a bare exchange between two processes took 8 µs on that machine.

**Wrong guesses.** The profile showed many misses, so the cache seemed too small. But a network of 21 hosts cost as much for each packet as one of 105, and a miss that was prefetched moved to the next load.
Waking a host seemed to wipe the caches or the branch predictor. A small program that timed both after such an exchange found no loss.
