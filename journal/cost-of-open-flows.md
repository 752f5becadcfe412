# The cost of open flows in the bundled transports

Two hosts offered twice what their links carry took `transport` 0.6 CPU-seconds for 1 ms and 209 for 10 ms. Every decision
went through every open flow: whom to send for, whom to grant, whom to probe. People copy these programs, so the cure had
to stay short, and cost nothing at ordinary loads, where a host has a handful of flows.

## Design

One binary heap, whose items know their place, orders the senders and the probe timers. A transport gives only a rank:
packets left for `transport`, the pacing time for `hpcc`, nothing for `ndp`. We did not build it on `std::set`, which
would add an allocation and a cold node to each flow.

The receiver does not keep all its flows in a heap, since their rank changes with every packet. Those with data on the way
are bounded by a few round trips of packets, and stay in the small sorted vector that was there before. Only flows that have
used up their credit go into the heap, where their rank stands still.

## Three causes that no data structure cures

- **Control packets were not counted against the link.** The NIC's queue filled, sends blocked, and meanwhile the socket
  overflowed: 25,359 of 64,778 packets were dropped. Counted, the same run sends 19,804 and drops none.
- **Probes are packets too.** Each flow to a dead host probed every 64 round trips for ever, so packets themselves grew with
  the square. The longest wait is now a round trip for each open flow, if that is more.
- **usrsctp walks its own lists.** We first only stopped polling every socket, and 3 ms still took 6.8 s, with 26,000 drops.
  On a real kernel, 12,000 flows begun at once finished none in 12 s: they drowned in their own INITs. With at most 64
  associations to a host, 3 ms takes 1.7 s without a drop. A profile then showed the list of closed associations' tags,
  which is now turned off.

## Measured

CPU-seconds for the overload above, on a busy machine:

| | 1 ms | 10 ms | Before, 10 ms |
|---|---|---|---|
| `transport` | 0.09 | 0.57 | 209 |
| `ndp` | 0.14 | 0.99 | 201 |
| `hpcc` | 0.14 | 1.1 | not measured |
| `sctp` | 0.78 | 9.5 | not measured |

The test counts basic blocks, in a build with `-fsanitize-coverage=trace-pc`. With one host cut off and 8 times the flows,
the old programs ran 23 to 24 times the blocks for each flow.

On 128 hosts under the reference's traffic, `transport` runs 120 blocks a packet against 118, and no longer calls a
library's popcount for each. Its share of profile samples, against the runtime's, was 0.28, 0.33 and 0.32, and before 0.32,
0.34 and 0.31. Results moved within what a seed moves them: at load 0.7, the 99th percentile of all flows over three seeds
was 5.70, 5.99 and 6.68, and is 5.69, 6.11 and 6.96. NDP's permutation and incast, and HPCC's medians, agree within 1%.
