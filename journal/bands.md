# Bands: few horizons and many tasks

**Problem.** In the training step's pipeline, 32 threads were 19 to 40% busy. All figures here are from virtual machines of 32 cores (AMD EPYC, Zen 3) that ran nothing else, in four sittings.
The new builds had temporary counters: *busy* is the time inside groups' runs, so it leaves out all scheduling and mail. **Each figure is of one run unless more are given.**

The old engine had two states. At virtual ms 12, with 25,000 packets in a step of 2 µs:

| | Units | A step, µs | Busy |
|---|---|---|---|
| No time stolen by the hypervisor | 201 | 871 | 74% |
| 11 core-seconds stolen in a run of 14 s | 388 | 2,285 | 34% |
| Another sitting, 1.5% stolen | 394 | 2,620 to 2,860 | 33 to 35% |

Our reading is that a stall looks like work, so the tuner makes more units, and those queue at the lock, which looks like more work. Yet few units are no cure: while the pipeline filled, 8 groups of hosts had all the work, and threads were 19% busy.
So tasks must be small, and horizons few.

## Options

**Two phases with a barrier.** Hosts and aggregation switches run together, and then ToRs and cores, each a link's delay beyond the other side. No lock is needed, and whoever ends a phase plans the next.
It gave the same digests and was no slower on four cores. Its one sitting on 32 had four cores taken away on average, and it was 24 to 32% busy, with steps of 3,100 to 4,700 µs.
The old engine was not run on that case then, so this is no comparison. We dropped it on an argument: with a barrier every stall of any thread adds to the run, but with horizons a stall reaches another pod's hosts only three steps later.

**Bands, chosen.** The horizon tracker stays, and sees 49 units: each pod's hosts, ToRs and aggregation switches, and all cores. A band's groups are separate tasks, on desks with a lock each.
The number of groups is fixed, and an idle one costs a comparison. Homes are cut anew every 4 ms if that saves more than it costs, and a run counts for at most twice its usual time.

| In the first table's sitting | A step, µs | Busy |
|---|---|---|
| Bands, with 512 groups of hosts and 128 ports to a group of switches; two runs | 920, 847 | 76%, 78% |
| 256 ports, kept since it makes fewer groups | 886 | 74% |
| 1,024 groups of hosts | 883 | 72% |
| 64 bands to a stage | 872 | 73% |

So bands are as quick as the old engine's good state, and did not show its bad one. They were not seen under heavy stealing.
Letting idle threads take hosts sooner gave 53 and 65% against 49 and 61% over the first 13 ms, with unequal stealing. It was not kept.

| Other cases | Old | Bands |
|---|---|---|
| 4 ms of `pfc-10ms`, s | 5.5 | 4.9 |
| `training-256`, s | 4.7 | 2.8, **for 1.9 times the CPU**: more threads spin |
| `training-narrow` on a busy machine, s | 8.5, 11.1 | 10.6, 7.9 |
| 4 ms of the reference, whose switches are split, s | 5.5 | 5.5, for 4% more CPU. It keeps its rack units. |

## The start

Each starting host asked the translation cache for 300 single steps, the same as all others, at 1.5 µs each under one lock. Now each core remembers those answers.
The first epoch's threads took 34 to 47 s together on 2,048 hosts, for 133 to 147. On 16,384 they took 291 and 321 s, for 1,002. Those are different sittings.

## Against abcc1e7c

cdffefe2, which also has the NIC's first changes of that day, with seed 90417. Times are from launch to verified. Under 0.5% of the time was stolen.

| Case | abcc1e7c, s | Now, s | Gain | Busy | Target |
|---|---|---|---|---|---|
| `training-25ms` | 70.6 | 18.2 | 3.9; 4.1 without `verify` | 70% | 4 |
| `training-tenth` | 137.2 | 49.3 | 2.8 | 80% | |
| `training` | Not run | 270.8, at 0.74 core-µs a packet | | 80%; 88% by CPU time, with spinning | 3, and 85% |
| `training-131072` | Not run | 492, in 28.4 GB | | 67% | 900 s, and 32 GB: met |
| `reference-10ms` | 10.3, 10.0 | 12.2, 10.5 | **0.84, 0.95** | | 1.1 |

The whole step is 78 to 84% busy in its pipeline and 84 to 92% in its all-reduces. Its last 30 ms have a few stragglers, and 22%.

## The roofline

In the pipeline a step has 50,000 packets. Each costs 420 ns in hosts and five hops of 68, so 32 cores need 1,190 µs, and take 1,440 to 1,480.
Perfect scheduling could thus gain only 1.2 more. Hosts are 57% of that work, and 85% in the all-reduces. So hops as quick as the prototype's 9 ns would gain 1.6 in the pipeline and 1.15 there.
The switches were not changed. Their profile is flat: the agenda's copy, dealing, the timetable and sending take 2.5 to 4% of all samples each, and ports beyond their marking threshold 0.9%.

## Beside htsim

One permutation of 20 MB on 1,024 hosts at 100 Gb/s, with NSCC, spraying, trimming, queues of 44 packets and marks from 9 to 36. Both had the same pairs and one core of a busy Zen 5, in turn.
htsim was uet-htsim 65ea315: native, link-time optimized, with jemalloc. From launch to exit it took 243, 313 and 265 s, and Slowlight 6.3, 6.2 and 7.0: **38 to 50 times,** where the target is 15.
htsim sent 0.36 acknowledgements for each data packet, and ours were not counted. Its last flow ended after 1,922 µs and ours after 1,765. Web search, on which the ratio was [7 to 12](rdma-nic.md), was not run again, nor was ns-3.
