# One model for `plan`, `--workers auto` and the advice

**Problem.** Three pieces of code each said how a run's pace follows the number of machines, and they disagreed. `plan` shared a fixed total of work out, and added a correction for each sampled size.
`auto` let the work grow, and held the wait for the slowest constant. The advice to use fewer machines let that wait shrink. None knew of [working ahead](inside-a-round.md#working-ahead).

| Option | Verdict |
|---|---|
| `auto` calls `plan`'s fit | One sample cannot tell a hop's cost from a message's, and that fit lacked [what `auto` had learned](choosing-the-size.md#on-separate-machines) on real machines. Not built. |
| **`plan` uses `auto`'s laws** | It scales the nearest samples below and above, and interpolates between the two. That is exact for any power law, so the laws matter only beyond the samples. The corrections went. |

The laws are in `src/sync/pacing/scaling.cpp`. The cut enters by its stride and its imbalance, so the cut by planes pays for twice the rounds.

| Part | From *a* to *b* machines |
|---|---|
| Compute | Follows the threads and the placement's imbalance. The total grows as (*b*/*a*)^0.2, and a lone machine needs 0.6 of that. |
| The wait for the slowest | Stays, since other tenants cause it. On a described network the machines are one's own, and it follows the square root of the share. |
| Empty exchanges | Follow the rounds, and log 2*b*. On a described network they follow from its hops, messages and bytes. |
| Bytes | Follow each machine's share of those that cross |
| Working ahead | With slowest compute *S* and exchange *X*, a round takes max(1.2 *S*, 0.8 *S* + *X*) in place of *S* + *X*, if that is less |

The last law gives 15.0, 21.8 and 89.5 ms for the three rounds that took 14.7, 22.5 and 93.7. Its factor of 1.2 comes from the same runs. It also shows that working ahead can gain a sixth at most.
`auto`'s seeded runs are as near the best size as before: 1.07, 1.16 and 1.38 at 95%, 99% and worst.

**The first guess of a round's cost** was 36 µs of compute on any separate machines. It now falls in proportion where the median round trip to the coordinator is under 1 ms. A test shows that this changes the cut, but no LAN was timed.

## Against the measured curves

The laws were applied by hand to the mean round on 16 separate machines. That of 16,384 hosts had 20 ms of compute, 9 of waiting for the slowest, and 4 of exchange, and the reference's had 5.8 of compute.

| Dilation | Predicted | Measured | |
|---|---|---|---|
| 16,384 hosts on 64 | 1,870 | 1,977 | That is partly luck: the run left out the slower machines, and the model takes all to be alike. |
| 16,384 hosts on one | 9,400 | 14,254 to 20,250 | **Missed** by a third or more. The measurements are of an earlier release and sitting. |
| The reference on one | 2,700 | 2,863 to 4,815 | Likewise earlier |

So the aim of 25% is not shown. `plan` samples a lone machine itself where it can. [A later sitting](many-machines-at-their-bound.md#the-targets) has both measured again.
