# Switches that visit only their busy ports

**Problem.** At the training step's full size a switch's hop cost 65 to 100 ns, against 36 to 49 in a narrow copy, and in the pipeline a packet makes five. A ToR gets about 300 packets in a step of 2 µs, and a core 20 to 45.
ECMP leaves most of their ports idle. Yet each batch was summed by input, held against every input's account, sorted as a whole and offered to every port, all from cold memory.

**Chosen.**

- If all that the switch holds and gets would fit one queue's threshold, even with every packet of the largest size, its ports are independent. That needs no look at a packet or a port. Only larger batches are summed by input.
- Packets are dealt straight to their ports, and a port's state is fetched when it gets its first. A port runs if it got a packet or has a turn. So a sparse batch needs no heap either.
- What one link sent is in order already. Any other pile of up to 64 is ranked with AVX2, which every worker has, and a longer one goes through buckets of time.

No result moves. The naive simulator remains the oracle.

## What it gains

The machine was shared, and equal runs differed by half. So the figure is the samples in switches, sorter and agenda, over all other samples of the same run. That varies by about 7%. Both builds have the NICs' shortcuts, and the same digests.

| Case | Before | After | Gain |
|---|---|---|---|
| A pipeline on 4,096 NICs, four threads | 0.35, 0.35 | 0.25, 0.25 | 1.4 |
| The same on one thread | 0.35, 0.38, 0.37 | 0.27, 0.26, 0.30 | 1.35 |
| `training-narrow` | 0.31, 0.30, 0.33 | 0.24, 0.22, 0.23 | 1.35 |
| Experts' all-to-alls | 0.088 | 0.076 | 1.15 |
| The reference on 1,024 hosts, which sprays | 0.114 | 0.112 | None |

That is 6 to 8% of a training run's CPU. A hop still costs about 30 ns in the narrow copy, where the bare columns of a prototype took 9: **the roofline is missed by three times.**

## What failed

| Tried, on top of that | Pipeline; narrow copy | |
|---|---|---|
| Nothing | 0.26 to 0.30; 0.22 to 0.24 | |
| Routes and the receiver's checksums in AVX2 columns of 64 | 0.28, 0.28, 0.29; 0.22, 0.23, 0.25 | It spares a third of the dealing's 85 instructions. But AVX2 makes each 64-bit product from three, and the columns must first be copied out of the descriptors. |
| That, and prefetching the next 64 descriptors | 0.27, 0.29; 0.22, 0.24 | |
| A lane without a timetable, for packets that find their port free | 0.26; 0.23 | Once each. It is within the noise, and a second way to send. |
| Prefetching bundles for writing and further ahead, and the piles | 0.26, 0.26 against 0.25, 0.25 | On four threads |

We did not change the audit's hash. One folded product in place of three would spare about 16 of a hop's 200 instructions. But its sum is nearly linear in the times, so errors that cancel would be likelier to pass.

What is left is flat: a fifth each for the agenda's copy, the dealing and the timetable, and a tenth for sending. Columns would pay only if cables held them, with smaller descriptors and hashes of 32 bits, which move every flow's time.
Ports beyond their marking threshold still go packet by packet. That is a third of the switches' time in `training-sprayed`.
