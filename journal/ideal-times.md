# Ideal times where paths differ

The ideal followed the first shortest path. With one 5 Gb/s link listed before two of 100 Gb/s, a lone flow had a slowdown
of 0.05, and sprayed over four thin spines, 0.28. Both ran without a word. The rule we wanted: no routing can bring a flow
sooner than its ideal, and the ideal depends on neither the seed nor the order of a file.

## What we weighed

These were judged on paper. Only the last was built.

| Yardstick | Why not |
|---|---|
| The path that ECMP would hash the flow to | It depends on the ports that a transport picks, so two transports would get different ideals |
| The hosts' links alone | A lone flow behind a 25 Gb/s spine would have a slowdown of 4 under ECMP |
| Every path of the graph | A long fast path that routing never uses would make every flow look slow |
| The quickest way that the configured routing could take | Chosen at first. See [the last section](#one-ideal-for-a-network). |

Which path is quickest depends on the flow's size, so a pair of racks keeps the few paths that no other beats in both
latency and time per byte. A fat tree has three kinds of pair, so a flow costs one look-up. Where a switch may spread a
flow, a maximum flow over those paths gives its rate, with each ECMP switch limited to its best single link. Flowlets count
as spreading: a sender that pauses leaves packets queued on one path while it fills the next.

Detours matter too. When a slow direct link goes down, a path of more hops can be a hundred times as fast. A graph's ideal
is therefore the least over every state of routing that its faults bring about.

## A wrong first guess

The obvious change was to put the paths' joint rate in place of the slowest link's. That is still too high for short flows.
With 400 Gb/s hosts over four 25 Gb/s spines, four packets cross side by side, and the second arrives 85 ns after the first,
not 339. So there are two bounds, one for the hosts' links and one for the cut, and the ideal is the larger. In the example
with four spines it is 417,382 ns, against 461,807 for the bundled transport.

## What is still not a bound

The formula keeps packets full and in order. Smaller packets are stored and forwarded sooner, and a short last packet can
overtake when sprayed. Allowing for that would have moved nearly every ideal of the reference experiment, by up to 2%, and
with them every earlier slowdown. We kept the formula, and the manual says so.

We weighed that again with numbers. On the whole reference 2,073 of 3,096,893 flows beat their ideal, all of 4 to 17 kB, the best by 1.3%. Taking
the short packet's time off cures every one. But it touches up to 97% of the ideals, moves the median slowdown from 1.070 to 1.082, and gives ECMP and
spraying different yardsticks on one tree. And it would still be no bound, because spraying is the small part. Lone flows over six links, by the
bundled transport's `--payload`:

| Slowdown of 4,000 / 6,000 bytes | 4,096 | 1,024 | 256 |
|---|---|---|---|
| ECMP | 1.005 / 1.003 | 0.921 / 0.918 | 0.907 / 0.907 |
| Spray | 1.005 / 0.991 | 0.921 / 0.918 | 0.907 / 0.907 |

A true bound must allow the best packet size, so it would lie over 9% below anything that full packets can reach, and every ordinary transport would
look that much slower on an empty network.

`tests/e2e/results/test_ideal_times.py` plays 960 lone flows of full datagrams over 24 random trees and graphs, with mixed routing
and faults. None of one packet, or of whole packets, beats its ideal, and no other by more than its short packet's time. On
each network some flow comes within 1%, so the bound is not idle.

## One ideal for a network

A bound that fits each variant is no yardstick between variants. Up to model 10 the ideal followed the routing, an RDMA transport's `paths`, the sender's largest packet, and at last the flows' own times:
a flow that beat one path proved that its transport spread, and all rows were written again. Each of those repaired a slowdown far below 1, and each gave rivals other denominators.

| Case, under model 10 | One ideal | The other |
|---|---|---|
| 2 MB over four uplinks of 25 Gb/s | 657 µs under ECMP | 174 µs sprayed |
| 8.9 kB with an MTU of 9,000 | 12.9 µs under `transport` | 15.2 µs under `tcp` |

Spraying cut a flow's time from 1,215 to 536 µs, and raised its slowdown from 1.84 to 3.09. A copy of `nscc` that called its `paths` otherwise had a slowdown of 1.5 for 5.7.

| Option | Outcome |
|---|---|
| Record the ports of each flow | Mends the last case alone. Rivals still differ. |
| One path for all | A sprayed flow has a slowdown of 0.28, as at the start |
| The best packet size for all | Over 9% below what full packets can reach (above) |
| Full packets over all paths of fewest hops | Chosen |

The price is that a lone flow under ECMP behind four thin uplinks has a slowdown near 4, which is what ECMP costs it there, and that small packets can beat 1.
Where no link is slower than the hosts', and packets are full, no ideal moves. The old rules only rebuild stored tables, in `src/earlier/ideal_times.cpp`. For model 10 that reads the epochs twice,
so that no writer has to take rows back.

`host.rdma` still changes the ideal, by its two `pcie_delay`s. They are a stated delay of the host, as `tx_delay` is, and hold for every player on it.
A `rate` fault does not: a run with the fault and one without keep one yardstick.

## The rules in full

Where there are several paths of fewest hops, the flow has them all at once. The first packet takes the quickest. The others take only as long as the slower host's link needs,
or as all the packets need at the most that the paths carry together. So with hosts of 100 Gb/s and four uplinks of 25, a lone flow has a slowdown near 1 if it is sprayed, and near 4 under ECMP.
[Each path has its own latency](bugs/ideal-mixes-the-best-of-two-paths.md). [No fault counts](bugs/later-fault-changes-earlier-slowdown.md), so whatever one costs shows as slowdown.

A job's ideal is the later of two times: that of its last flow by this formula, and that in which the busiest host's link carries all the job's
bytes, none before its flow could begin, plus a minimal packet's latency. Other sharing is not counted, so oversubscription shows as slowdown.
