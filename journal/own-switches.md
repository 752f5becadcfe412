# A researcher's own code in switches

Papers on buffer sharing, marking and load balancing change the switch, and its settings could not say what they do. [The manual](../docs/own-switch.md) has the interface.

## What was chosen

| Question | Choice | Why, and what else there was |
|---|---|---|
| Where the code runs | In [the transports' sandbox](own-rdma-transports.md), with their builder, loader and parameters | A switch posing as a NIC with one timer would have needed no change there, but offers calls that mean nothing. |
| Where the sandbox lies | Still in `src/rdma` | Each kind of code gives `load_sandbox` its calls and its hooks' names. The builder, the cache and the trust check take a `CodeKind`. |
| How it sees the queues | The switch copies a port's eight lengths into the sandbox whenever they change | A call for each question needs more of the native runtime, and adaptive routing asks about every port. Not measured. |
| Admission | The verdict comes first, and what passes takes every switch's one path | The first version had a second path, and a drop by the code went to whichever sender came later. `SWITCH_FULL` uses the lottery: of two senders 30 ns apart, each gets 50% ± 5% of the drops. |
| Which ports it may choose | Those on shortest paths, or with `.any_port` any | The second keeps all switches whole. |
| Tags | At the end of the packet's extension | The descriptor, the codec and checkpoints then need no new field. |
| Many queues | A second list through the ports' own queues | Separate queues would have needed their own accounts, lottery, marks and checkpoints. The price is that such a switch never compacts its store. |
| Messages | Packets whose source is the switch's node, and whose only body is the extension | Returned headers already travel so. Their maker counts them as coming by an input that it cannot pause. Without any account, the lottery could push one out and free no room. |
| When a hook's wishes are done | After the step that called it | A message sent from `depart` would move the packet that is leaving. |
| A bug in it | It takes a host's way to end the run: the earliest failure wins, and all before it is kept | An exception would name whichever switch's thread came first. |
| Promises | Code above the racks keeps all switches whole. Code in the racks leaves the others their promises. | If it sends, the bound on lossy bytes is all that the links can carry, and not only what hosts can still send. |
| Marks | `.marks` gives the ports thresholds that no queue reaches | Every check and hint that asks whether a port marks then works unchanged. |
| The buffer | `.manages_buffer` sets the dynamic threshold aside | Otherwise the default `alpha` of 1/8 would quietly overrule a policy with 1/2. |
| Lossless packets | Turning one away fails the run | RDMA's player is told that those priorities lose nothing, and sets no short timeout. |

## Checks

Code that passes everything gives the naive simulator's packets on 24 random networks. Another hashes all that it is shown into its routes, verdicts, queues, holds, tags and messages.
It gives one result on one engine and on three with restores, and its log is held against the trace and the drops.
At first that test never ended: its hash stayed at zero, so it set a timer for every picosecond.

ConWeave's example lets a flow reroute again only once its held packets are released, since a flow would otherwise need a third queue.
UGAL by a switch's own queues alone was not built: without backpressure, the full global link is mostly another switch's. UGAL has not been compared with a simulator.

`abm.c` was compared with the simulator that ABM's authors publish (`gen-queue-disc.cc` in inet-tub/ns3-datacenter), since the paper was not at hand. The threshold is the same: α times the free buffer times the drain rate, over the congested queues of the priority.
Theirs has an α for each priority and a far larger one for packets that hosts tag as unscheduled. It counts a queue as congested by its share of a fixed length, and ours above 90% of its threshold.

## Against ConWeave's simulator

[Another page](fidelity-of-model-17.md#conweave) has the result. At first our ConWeave had a mean slowdown of 7.93 at 80%, which was worse than ECMP's 5.80, where ns-3 has 2.97. It repeated 104,000 packets.

| Tried | Mean | |
|---|---|---|
| Buffers that never pause, since ns-3 keeps held packets outside its buffer | 3.37 | A wrong guess, though it helped. Tails were still given up. |
| With large buffers in the racks, marks that leave out held packets | 3.61 | |
| Waiting 2 ms for a tail | 186 | So some tails never came. |
| **A table of 8,192 flows in place of 2,048** | **2.85** | Nothing is repeated, and larger buffers change nothing. |

A crowded table had let a tail pass unnoted, and the flow's next packet then got a place and waited for it. The example now fails the run when its table is full.

CONGA has 5.12, 4.90 and 5.22 in three seeds, for ns-3's 4.56. Four times the flowlets give 5.07. That simulator counts a port's load as packets arrive and without a ceiling, and looks at four of the eight paths.
With the first of those ours has 3.50 and 3.07, with the second 6.11 and 5.82, and with both 3.66 and 3.77. So these details outweigh the gap, though we did not find the set that closes it.

On 4,096 hosts, or 4,224 in a dragonfly, each of the four examples gave one digest on one worker, on 16 under both kinds of sync, and on four of which one was killed. The traffic was short: 250,000 to 900,000 packets.

## Under gdb

A switch's arrivals are not recorded, and a worker that stands at a breakpoint would count as failed. So `replay --switch` runs the whole network in its own process, with no coordinator, and only that switch has the native build.
Slowlight's own symbols are dropped first, since `break admit` had stopped in 20 of its functions.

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

These figures are of the first version, which had no heads, tags or queues.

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

## The settings of that comparison

ns-3 was given our packets' size on the wire. We had its parameters and a `pcie_delay` of 1 ns. It times a flow to an acknowledgement that passes the queues, so that trip was added to our receivers' times.

At 80% load, ECMP, CONGA and ConWeave took 17, 46 and 38 core-seconds here, and 530, 519 and 606 in ns-3, on one core of a busy machine.
