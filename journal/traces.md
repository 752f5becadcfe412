# Traces as flows

**Problem.** No recorded training workload could be played. GOAL, Chakra and SimAI all describe steps with dependencies, so each reader makes one `Trace`, and one walk turns that into a file's flows.
Collectives use the existing schedules. Chakra's messages are decoded with protozero, which is only headers: libprotobuf would need a copy of Chakra's schema in the tree. The other two have no library.

## Computations that the host resolves

Since the host resolves waits, a trace is a graph of flows and computations, and the markers of the next section are gone.

| Question | Options | Why |
|---|---|---|
| Who gets a processor | The order on an empty network, or **whichever is ready first** | With the fixed order, one lost message made a rank idle: 3.01 ms for 2.02 |
| How waits stay linear | Drop implied terms and join delays, or **a node without a length wherever over four terms would be copied** | The search refused 20,000 receives with 1 ns after each. They now take 40,000 waits. A chain hands its terms on, so the ideal still sees which flows share a link. |
| The last computations | A marker for each, or **a node that the host records** | A marker is a flow that can be lost, and cannot leave a latency early when nobody knows the end in advance |
| The ideal | The walk's order, or **the same play on an empty network** | The walk's estimates leave out shared links. Its order could hold a ready computation behind a late one, and so give an ideal above the real time. |
| The critical path | The coordinator replays the graph, or **the host records each start's cause** | The coordinator has only one end's report. The cause passes through a busy processor, or a message that came early would be blamed for a computation that it had no part in. So it can be a flow with a greater id, and such a chain is closed when the run ends. |

A cut of the training step with tiny flows (4,096 NICs, 1.1 million flows) took 18 to 20 s on four busy cores, for 16 to 22 before, and as much memory. Its folder grew from 180 to 208 MB, since both ends now report.

Sends and receives of one tag are still paired before the run, since a flow's size and id must be in its receiver's list.

## One delay for several waits

This is how it was up to model 10.

A step begins at the latest of several terms, each a flow's end plus some computation. The flow contract has one delay.

| Option | Verdict |
|---|---|
| The longest delay for all | Late by a whole computation whenever it overlaps a transfer, which is what these traces are about |
| A delay for each awaited flow, or flows without bytes that stay in a host | Exact, but no player that was written for the released contract could play a trace |
| **A flow of one byte carries the difference, and leaves a round trip early** | Chosen. Exact if the difference is a round trip or more and the marker meets no queue. Never early. |

Terms that another implies are dropped first, and the term that counts from the start becomes the flow's own start. Where delays differ by less than a round trip, an estimate on the empty
network picks whichever is less late: a marker, or the longer delay. A seeded test compares 200 random schedules with their plain meaning, under random transfer times. With computations in units of 100 µs every flow begins to the nanosecond.

Three bounds keep the waits linear, and each can cost a round trip. More than 32 terms that are long past become a marker; with 16, the seeded test met that in its eleventh schedule.
More than four different delays are joined. And an all-to-all of over 32 ranks waits for one marker: before that, three of 1,024 ranks were refused after 20 s and 16 GB, and now they are read in 13 s and 1.8 GB.

The exact list has since been given what makes this exact: see [the bug](bugs/short-computations-add-up-in-a-trace.md).

A ring's later steps must not begin before their rank has. Waiting for the rank's first acknowledgement, as the built-in trees do, would add a latency to each collective, so they wait for a marker.

## Against LogGOPSim

LogGOPSim ran with `-L 4000 -o 100 -g 100 -G 1`. `transport` played the same files on one switch, with an MTU of 1,500 and links of 8,544 Mb/s, which is a byte of payload in a nanosecond.
Schedules are Schedgen's, for 16 ranks, but for two published files and a stencil of ours: 20 rounds in a ring, with a random computation after each neighbour's message. Our time over LogGOPSim's:

| Schedule | 1 kB | 1 MB (the stencil: 200 kB) |
|---|---|---|
| Binomial broadcast | 1.188 | 1.511 |
| Binomial reduce | 1.188 | 1.001 |
| Dissemination | 1.188 | 1.007 |
| Gather | 0.996 | 1.003 |
| Scatter | 0.996 | 1.000 |
| All-to-all | 0.929 | 1.140 |
| Recursive doubling | 1.070 | 1.015 |
| Stencil, computing up to 2 µs | 1.132 | 1.241 |
| Up to 20 µs | 1.008 | 1.160 |
| Up to 1 ms | 0.999 | 0.952 |

ResNet gave 1.064, LogGOPSim's `binary_tree_32.goal` 1.022, and htsim's 80 MB transfer 1.000. LogGOPSim gave no time for Schedgen's ring all-reduce: it stopped with receives unmatched.

- The 1.188 is 3.9 µs over four messages, each of which the switch stores for 1 µs.
- In the large broadcast, LogGOPSim sends to the children in turn. With the sends chained by `requires`, we take 1.004. Unchained, `rdma` shares the link evenly and takes 2.5.
- With `rdma`, the large all-to-all takes 1.027, and the two large stencils that miss take 1.030 and 0.990.
- The markers were suspected in the large stencil, since it takes 8.2 ms without computation and 10.2 ms with 60 µs of it. But a plain list of such flows, with no marker, takes 8.2 ms with equal delays
  and 10.0 to 10.1 ms with random ones. `transport` keeps the links full only while the ranks are in step.

### Two suspicions

An earlier test saw pipelined rings take 1.68 times LogGOPSim's time, and one `alltoallv` 0.65. Both were run again with the settings above, and LogGOPSim at 76451de. Our time over its:

| Schedule, on 16 ranks | Ideal | `transport` | `rdma` |
|---|---|---|---|
| Schedgen's `pipelinedring` of 1 MB, in segments of 10 kB | 0.97 | 1.22 | 1.78 |
| In segments of 100 kB | 0.99 | 1.18 | 1.40 |
| The same, with each send requiring the one before | 1.02 | 1.06 | 1.08 |
| Schedgen2's `alltoallv` of about 1 MB for each pair | 0.57 | 0.65 | 0.61 |
| The same, with rank *r* sending to *r* + 1 first | 0.71 | 0.81 | 0.76 |
| That, against a LogGOPSim whose receives leave the CPU free | 1.04 | 1.18 | 1.11 |

The ring's root posts all its segments at once. LogGOPSim sends them in turn. A transport that shares its link finishes them later, and so pipelines less.

In the `alltoallv`, the busiest link needs 15.5 ms, `transport` 17.2, and LogGOPSim 26.3. Every rank lists its sends from rank 0 up, so in LogGOPSim all queue at the same receivers in turn: shifting the order gives 21.2.
And it charges a message's bytes to the receiver's CPU, which then cannot post its own sends: without that, 14.6.

## Size

| Input | Read in |
|---|---|
| GOAL, a ring of 1,024 ranks: 175 MB, 2.1 million sends | 6 s, 1.3 GB |
| SimAI, 1,024 GPUs and 300 layers: 4.6 million flows, beside markers | 14 s, 2.4 GB |
| The same with 3,000 layers | Refused in 0.03 s |

## What the published files taught

The root of a trace that Chakra's converter wrote has a control dependency on a node that is not in the file. So absent callers are passed over, and only an absent data dependency is refused.
SimAI's packet-level runs leave out the pipeline, and its files have no flows between stages. So one stage is played, under the name `stage`, with the groups that SimAI's formulas assume.
Its `workload_analytical.txt` gives 768 ranks and 14 million flows. A run of its first 2 ms took 93 s and 6.6 GB on two busy cores. At first only the job's name said that 11 of its 12 stages sent nothing. Now the experiment must ask for that.

Chakra records no root for a broadcast. Letting it take its recorded time left its bytes off the network, and no transport could change that time. Refusing it would refuse any trace of PyTorch's data parallelism.
So it goes round the ring from the group's first rank. Whichever rank is the root, all hops of a ring but one carry the whole size.

## Against a plain interpreter, under real transports

48 seeded traces of 3 to 8 ranks, half GOAL and half Chakra with collectives in groups, were played by `transport`, `tcp` and `rdma`. A separate interpreter worked out each flow's begin from the others' measured ends.
No flow arrived sooner than that allows. The latest began 45 µs late. Jobs of 3 to 17 ms ended at most 15 µs late, or 0.5%.
A GOAL file past the limit on steps, of 140 MB, is refused in 5.7 s.
