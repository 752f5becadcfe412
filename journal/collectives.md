# Collectives as schedules

**Problem.** Training traffic needs all-gather, reduce-scatter, trees, halving and doubling, and an all-to-all with a window. The generator knew
only steps in which each host sends one flow, and recovered an all-to-all's waits from the id of one awaited flow.

**Design.** Each algorithm is a `CollectiveSchedule`, which works out a transfer and its waits from its index. A flow carries its position in
its collective, in what was padding, so nobody holds a list of waits. The new names are not built-in classes: those are stored with a run, and
a flow file may already have a class called `all_gather`. So the shape became an enum of its own, with the stored numbers of the first three.

## Halving and doubling without a power of two

The first version folded the extra ranks into a power of two: each gave its whole vector to a partner, and got the result back. For 64 MB with `transport`,
5, 6 and 7 hosts took 1.30, 1.08 and 1.42 times the closed form. Flows have no rendezvous, so ranks without an extra begin at once, and send to those
that are still receiving. Halving around the circle keeps all ranks in step for any count, and is within 2% at 7 hosts.

A step must wait for all that its sender received before, not only for the last: they come from different ranks. The seeded test of iterations also found
that a rank could pass on data of the next iteration before it had finished this one. A flow has one delay for all its waits, so it cannot wait for
"my computation, and their data". It waits for the acknowledgement of the rank's own first flow instead.

## The tree's chunks

Time over 2*S*/*B* at the link's rate, on 7 hosts at 100 Gb/s, for 64 MB:

| Chunk | Under way on an edge | `transport` | `ndp` |
|---|---|---|---|
| 512 KiB | 8 | 1.13 | 1.13 |
| 512 KiB | 2 | 1.18 | 1.10 |
| 128 KiB | 8 | 1.08 | 1.12 |
| 128 KiB | 2 | 1.12 | 1.03 |
| 33 kB | 8 | 1.15 | 1.10 |
| 33 kB | 2 | 1.19 | 1.06 |

The first guess, that the excess is the filling of the pipeline, explains only a part: 512 MB in chunks of 512 KiB still took 1.09. The links are loaded to 100%, so
no idle moment is made up. `ndp` needs 1.035 for a plain all-to-all too, so at 128 KiB and two under way it is at its own goodput. Those are the defaults.
The test of the tree's bandwidth therefore uses `ndp`, and its goodput on a permutation. With `transport`, `tcp` and `hpcc` the tree misses 2%, at 1.10 to 1.24.

## The windowed all-to-all's memory

On 4,096 hosts with `window: 4`, `transport` played all 16.8 million flows of 4 kB in 5.5 GB (PSS of all processes, sampled), and 145 s on four cores.
With flows of 1 MB, stopped after 3 ms, it took 5.2 GB.

## The trees, and halving for any number

**The trees** have the ranks from left to right: the first has 1 to *n* − 1 and then 0, and the second 0 to *n* − 1. So each host is a leaf of at least one. A chunk is
passed on only when all of it has arrived.

**Halving and doubling** pairs ranks that are 1, 2, 4 and so on apart if *n* is a power of two. Otherwise each rank sends to the one ⌈*n*/2⌉ further on, then ⌈*n*/4⌉ and so on, around
the circle. No rank sits out, so the time lacks the two transfers of the whole vector that folding the ranks into a power of two would add.
