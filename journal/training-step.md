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
