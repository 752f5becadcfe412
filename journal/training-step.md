# A training step as phases

The step on 16,384 NICs has 4.7 million flows. As a list of flows with waits, it would take a minute to set up, and the coordinator would hold it all.

**Chosen: a table of phases.** In a phase, the ranks of one stage form groups by a stride, and each group plays an existing schedule. A pipeline's send is a ring of one whose receiver is shifted.
A phase names the earlier ones that it follows, and has one delay. The large step has about 500, and any flow and its waits are worked out from its index. The hierarchical collectives are two or three phases.

**Computation is a flow's delay.** The released contract gives a flow one delay, after all that it awaits. A rank that overlaps sending with computing would need a delay for each awaited flow,
which no user's player would know. So sends block, as Megatron's do by default. One case remains: the first stage's last backward passes send nothing, and each awaits a new gradient.
The earlier pass's delay is dropped there. That is exact unless an acknowledgement is later than a whole forward pass, since the second stage takes as long for each gradient.

**Flows of one byte mark the ends.** A delay needs a flow to count from, and a job ends with a flow. Without them, a step of plain data parallelism would have been timed without any of its computation.

Tests hold steps to within 0.5% of the closed form, and steps with tensors and experts, and five hierarchical collectives, to within 2%.
