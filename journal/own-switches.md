# A researcher's own code in switches

Papers on buffer sharing, marking and load balancing change the switch, and its settings could not say what they do. [The manual](../docs/own-switch.md) has the interface.

## What was chosen

| Question | Choice | Why, and what else there was |
|---|---|---|
| Where the code runs | In [the transports' sandbox](own-rdma-transports.md), with their builder, loader and parameters | A switch posing as a NIC with one timer would have needed no change there, but offers calls that mean nothing. |
| Where the sandbox lies | Still in `src/rdma` | It offers the NIC's calls and names its hooks, so a folder of its own would depend on `rdma`, which depends on it. |
| How it sees the queues | The switch copies a port's eight lengths into the sandbox whenever they change | A call for each question needs more of the native runtime, and adaptive routing asks about every port. Not measured. |
| Which ports it may choose | Those on shortest paths | Ideal times and the room for telemetry rely on those. |
| A bug in it | It takes a host's way to end the run: the earliest failure wins, and all before it is kept | An exception would name whichever switch's thread came first. |
| Promises | With any such code, all switches stay whole, as with returned headers | One global can tie all ports together. Code in the racks' switches alone could leave the upper ones their promises. That is not built. |
| Marks | `.marks` gives the ports thresholds that no queue reaches | Every check and hint that asks whether a port marks then works unchanged. |
| The buffer | `.manages_buffer` sets the dynamic threshold aside | Otherwise the default `alpha` of 1/8 would quietly overrule a policy with 1/2. |
| Lossless packets | Turning one away fails the run | RDMA's player is told that those priorities lose nothing, and sets no short timeout. |

## Checks

Code that passes everything gives the naive simulator's packets on 24 random networks. Another hashes all that it is shown into its verdicts, and gives one result on one engine and on three with restores.

A flowlet router with a trimming policy, written from the manual, gave one digest on one worker and on three under causal sync, and `verify` held. That was with TCP, `ndp`, returned headers, RDMA under PFC, and a link that fails and is routed around.

`abm.c` was compared with the simulator that ABM's authors publish (`gen-queue-disc.cc` in inet-tub/ns3-datacenter), since the paper was not at hand. The threshold is the same: α times the free buffer times the drain rate, over the congested queues of the priority.
Theirs has an α for each priority and a far larger one for packets that hosts tag as unscheduled. It counts a queue as congested by its share of a fixed length, and ours above 90% of its threshold.

## Why DCTCP uses 82% of the link under a phantom queue that drains at 90%

We expected 90% ± 2%, and for a while the test took anything from 75% up. A copy of `phantom.c` then counted, over 5 ms, the draining that found its queue empty. These are shares of the link.

| Threshold | Used | Drained while empty | Times that it passed the threshold after being empty |
|---|---|---|---|
| 10 kB | 82.1% | 7.8% | 153 |
| 30 kB | 81.6% | 8.3% | 36 |
| 100 kB | 86.5% | 3.7% | 21 |
| 300 kB | 88.0% | 1.7% | 9 |
| 1 MB | 90.9% | 0 | Never empty |

A real queue lengthens the round trip, so it shrinks as soon as the windows do. A phantom one does not: it goes on growing, and marking every packet, until the rate is below the drain.
By `tcp.csv`, a window is so cut in about six rounds in a row, from nine segments to three. That empties the phantom queue, and the windows climb back by one segment a round.

Bursts of acknowledgments were a wrong guess: without coalescing the share is 81.6 to 81.9% on three seeds. A bare script of DCTCP, whose cuts take effect at once, has a loss of the same kind but smaller, with 86.4%.
**Linux's own DCTCP gets 82.6%** in the same experiment, with `host.stack: linux`, where the model gets 81.9%. So the switch and the model are right.
The tests now ask for 90% ± 1% at 1 MB, and for Linux's figure ± 2% at 30 kB.

## Cost

`fabric_bench --pods 8 --side 8 --duration-us 5000` has no guests. Each pair ran at the same time on one core of a busy machine, four times, and these are the ratios of their CPU times.

| Switches | Against | Ratio |
|---|---|---|
| Plain, without code | The build before | 0.99 to 1.00 |
| A shared buffer, without code | The build before | 1.01 to 1.02 |
| That with adaptive routing | The build before | 1.00 to 1.01 |
| Code with no hooks | A shared buffer without code | 2.2 to 2.7 |
| `phantom.c` | The same | 3.1 to 3.8 |
| `abm.c` | The same | 3.8 to 4.7 |

The second row's difference lies in `run_apart` and `Agenda::fill`, whose sources did not change, so it is probably the layout of code or data. Moving the new member changed nothing.
About half of what code costs is that ports no longer take their packets in batches.
