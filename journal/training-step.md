# A training step as phases

The step on 16,384 NICs has 4.7 million flows. As a list of flows with waits, it would take a minute to set up, and the coordinator would hold it all.

**Chosen: a table of phases.** In a phase, the ranks of one stage form groups by a stride, and each group plays an existing schedule. A pipeline's send is a ring of one whose receiver is shifted.
A phase names the earlier ones that it follows, and has one delay. The large step has about 500, and any flow and its waits are worked out from its index. The hierarchical collectives are two or three phases.

**Computation is a flow's delay.** The released contract gives a flow one delay, after all that it awaits. A rank that overlaps sending with computing would need a delay for each awaited flow,
which no user's player would know. So sends block, as Megatron's do by default. One case remains: the first stage's last backward passes send nothing, and each awaits a new gradient.
`{flows}` drops the earlier pass's delay there. That is exact unless an acknowledgement is later than a whole forward pass, since the second stage takes as long for each gradient.
[The exact list keeps it](bugs/first-stage-skips-backward-passes.md).

**Flows of one byte mark the ends.** A delay needs a flow to count from, and a job ends with a flow. Without them, a step of plain data parallelism would have been timed without any of its computation.

Tests hold steps to within 0.5% of the closed form, and steps with tensors and experts, and five hierarchical collectives, to within 2%.

## Why it takes 1.5 times its ideal

The example's ideal is 199.0 ms, and its sizes make ten billion packets, of which a third leave their pod. The rest is ECMP. A rank keeps one connection, and so one path, to its counterpart, and a pod's 1,024 transfers
draw among as many uplinks twice. So about e⁻² of them, or 139, should have their path alone; 137 of the first 1,024 ended within 1.7 times their ideal. Sends block, and the all-reduce waits for the unluckiest chain of ranks.

| Run | Over its ideal |
|---|---|
| Two stages on 128 NICs | 1.31 |
| The same, sprayed, with NSCC | 1.01 |
| Two whole pods, four microbatches, a tiny all-reduce | 1.53 |
| All 16 stages at their full sizes, 32 NICs wide: 287 ms and 387 million packets on two workers, causal, verified | 1.45 |

So the whole step should need about 290 ms of virtual time, and 86,000 causal windows.

## What it costs

All 4.7 million flows, with sizes and times divided by 200, ran on two workers in 335 core-seconds and 1.3 GB for the first, before the changes of [rdma-nic.md](rdma-nic.md). The coordinator's thread had 1% of that.

On 16 workers the census for the switches' promise took 11% of a cut's CPU, all of it on one thread between windows. It read every local port's tally, all 49,152 upper cables of the network, and worked out each of 1,536 switches' bounds.
Now a switch counts its ports after a run that had them cached, untouched cables are skipped by a flag, and an empty switch that is like the one before it needs no bound. The same functions then took 4%.

The load moves from pod to pod: by arithmetic, the all-reduces of 34 ms begin over about 70. So a machine with one pod is busy for a third of that phase. Dealing racks round-robin would even it, but cuts the causal stride from four links to one. It was not tried.

## On sixteen machines

**The questions, which 32 cores cannot answer:** a pod on eight threads for each of 16 pods needs 128 cores, and loopback has no latency.

1. With a pod on each of 16 machines of eight cores, where does a window go, and how much of it is a bare exchange? A step at a tenth of its sizes answers that in a few minutes.
2. How long does the whole step take there, from launch to verified, against one such machine, and has it that machine's digest?

They took two sittings and 84 core-hours, on virtual machines (Zen 5) that are 2 ms apart, through tunnels that use their own cores. A bare exchange among the 16 took 3.1 ms before the whole run and 3.6 after it, with 1 kB or 40.
The build was a94dcbe3's code for sync on e18b47d8, with a log of every window's times. The lone machines ran 0efd1d1c. All had default options, `sync: causal` and seed 6143.

| The whole step: 307 ms, 12.6 billion packets | Launch to verified, s | Of which `verify` | Memory of a worker |
|---|---|---|---|
| One machine (two were timed) | 1,589; 1,810 | 11; 12 | 3.3 GB |
| 16 machines, once | 1,015 | 12 | 0.4 GB |

**That is 1.6 to 1.8 times as fast, and the target of 4 is missed.** All three runs have the digest `c6139d89`. The output is 2.3 GB. The step takes 1.54 times its ideal.

### The wrong guess: cores pause

We expected 86,000 windows, and there were 165,561. Once gradients come back, a core's port to one pod is fed by both its neighbours, and the core pauses them at about 1.5 MB, before DCQCN has slowed them.
Aggregation switches were paused 66,118 times, and no other node was. The counters do not say by whom, but in a step at a tenth of the sizes a core's longest queue was 2.9 MB, which is two such inputs.
From 35 to 167 ms the switches were nearly always joined. Earlier cuts were too small to show it.

| | Joined | Split |
|---|---|---|
| Virtual ms | 115 | 193 |
| Windows | 115,975 | 49,586 |
| Seconds | 554 | 442 |
| **A window, in ms** | **4.8** | **8.9** |
| On its last machine to send: taking imports | 0.3 | 0.1 |
| Computing before it sends | 0.6 | 4.5 |
| Promises, and taking and adding up censuses | 0.1 | 0.4 |
| Sealing and sending 15 frames | 0.6 | 0.6 |
| Computing during the round | 0.9 | |
| Waiting | 1.8 | 2.5 |
| Surveys, epochs and checkpoints | 0.2 | 0.5 |
| Tasks of the mean machine, over its eight threads | 0.6 | 1.6 |

The last machine to send also tends to have begun late, so its parts fall 0.3 ms short of the window. From 40 to 160 ms the 16 took 567 s, and the faster lone machine 520. In the all-reduces, from 180 to 260 ms, they took 204 against 772.

### The floor

Four times is 397 to 452 s. The first row is measured. The others add up the same log's task times in longer windows, and count 3.1 ms for each exchange.

| While cores pause, an exchange gains | Windows | Bare exchanges, s | Each window's busiest machine, on eight perfect threads, s | Sum |
|---|---|---|---|---|
| One link, as now | 165,561 | 513 | 298 | 811 |
| Two, if every machine ran a copy of every core | 107,574 | 333 | 294 | 627 |
| Four, if they never paused | 78,580 | 244 | 291 | 535 |

**So the bare exchanges alone take longer than the target.** No promise gives more than two links here: what one pod sends to a core decides, two links later, whether another is paused.
Even without pauses, four times would need compute to overlap the exchange in every form. All tasks together took 19,200 core-seconds, against 12,100 and 13,500 of CPU time on a lone machine, so 128 evenly loaded cores would need 150 s.
The busiest machine has twice the mean, through its pod's load and its own speed. Dealing racks over machines could save those 148 s, but gains one link throughout: 307,000 bare exchanges take 950 s. It was not built.

### The changes

The cut is the first 7 ms of a step with a tenth of the times and sizes. Its switches are mostly joined from 4 ms on. Every run verified, with one digest.

| The cut | Seconds, without `verify` | A window from 5.2 ms on, in ms |
|---|---|---|
| One machine: each of the 16 | 29 to 47; median 39 | |
| 16, strict | 44.5 | 5.4 |
| 16, causal, computing all before it sends | 36.7; 34.7 | 5.8; 5.6 |
| 16, causal, **running racks and hosts during the round**, alternating with those | 33.4; 31.1 | 5.0; 5.1 |

About 8 s of each follow the last window, while the tables are completed.

- **Computing during the round** gains 12% of a joined window. [Earlier overlaps](overlapping-rounds.md) paid for theirs with more frames. This one sends none: under causal sync a ToR is a link ahead of the switches above it anyway, and the hosts two.
  Work that is put off would delay a jump over idle time, so nothing is put off unless the border has work as early. Twenty simulated networks took 3,390 windows with it, and 3,386 without.
  On two local workers of a busy machine it shows nothing: 5.2 to 7.1 s against 5.1 to 6.8. They took a fifth fewer windows, probably because the later one more often finds its peer's next promises.
- **The census** is taken by all threads, leaves out fields that are zero, and is added up as it comes. Like switches share one bound on their inflow. Before, all that was about 7% of the CPU time of 16 local workers.
  It now takes 0.36 ms of a split window. It was not timed alone on the machines.
- **Surveys of a lasting storm** become rarer, down to one in 256 windows from one in 32. A joined window gains 0.99 links, from 0.96.

### What `plan` said

From samples on these machines, it predicted 1,449 s for one, and 365 for 16, which is 64% too short. Its one sample lies where half of the bytes have begun, among the all-reduces, and it takes the step to last 206 ms.
Samples of several phases [did not mend that](planning-jobs.md) on a narrow copy. For 10 ms of the reference on eight machines, a size that it had not sampled, it was 8% too long under strict sync and 20% under causal, and 18% for 3 ms with fresh payloads.
