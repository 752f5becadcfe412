# Levelling many machines

**Problem.** With 65,536 hosts on 64 machines, the run used 33 to 36 of them, and shifted once in 100 s. Its mean member computed for 41 ms of a window, its slowest for 65 throughout, and a round took 86.
Two deciders shared the job. The `Selector` knew a machine only by its stolen time, which [the probes overstated](warm-cores.md). The `Balancer` knew only means, discounted its gain by the jitter, and waited while the `Selector` was in doubt.

| Option | Verdict |
|---|---|
| Give both of them a high quantile in place of the mean | They would still hold each other up, and a stall does not shrink with a share. Not built. |
| Replay the recorded windows under other shares | It knows nothing of those that sit out, and no search follows from it. Not built. |
| **One model of each machine's pace and tail, from the times of its windows** | Kept, for eight or more workers that each have a machine. Fewer cannot tell a machine's delay from a long window. |
| Smaller letters, by packing all of a pod's hosts together | 8.2 MB for 9.4. About half of a host's 37 kB are random numbers. Not built, so a shift still takes 0.35 s, and 0.3 for each pod that one machine gives. |

The expected slowest is at most *t* plus the sum of each machine's mean overrun of *t*. For a given *t* that is a knapsack, in which a machine may get nothing.

## What recurs

The first version believed its last three seconds. On real machines it shifted six times in 90 s, and gained nothing. How much of a machine's difference from the median, in logarithms, recurred later, in four runs:

| After | 6 s | 12 s | 25 s | 50 s |
|---|---|---|---|---|
| Its pace | 0.79 to 0.91 | 0.72 to 0.86 | 0.54 to 0.78 | 0.36 to 0.66 |
| Its delays | 0.40 to 0.66 | 0.17 to 0.41 | 0 to 0.32 | 0 to 0.18 |

So small differences are now shrunk, and only large ones count in full.

## In a model

`divider_test.cpp` has machines whose speeds wander, and of which a third have spells of 20 s. Dilation over 150 s with its shifts, as the mean of six seeds. We made that model, so it shows the logic, and no more.

| Machines and pods | Before | Believing all | **Shrunk** | Shifts of the three |
|---|---|---|---|---|
| 64 and 16 | 1,236 | 1,162 | 1,187 | 4.2; 4.7; 3.5 |
| 64 and 64 | 2,085 | 1,963 | 2,032 | 5.8; 8.3; 5.2 |
| 64 and 256 | 5,616 | 4,960 | 4,799 | 5.5; 9.2; 6.0 |
| 16 and 64 | 4,005 | 3,499 | 3,522 | 3.7; 5.7; 3.8 |

With 256 pods a levelled round takes 40 ms, which is 3,300. The rest is the 3 s in which a spell is noticed, and the 2 s of its shift. Shifting at a third of the price, or at the whole, changed the sum by 4% at most.

## Smaller changes

- **A first team** had a quarter of the machines at least, for their memory. Sixteen now do, if each host can have about 10 MB. The reference starts on 16 of 499, and would have started on 125.
- **A steady epoch** runs on to 900 exchanges in place of 300, and still to 4 s at most. On 16 machines an epoch's end had cost 30 ms in each second.
- **A dear shift** had to repay within 25 s, so one of 17 s never could. After one of 11 s, a member that was stopped for nine tenths of the time stayed for the 80 s that we watched. A gain is now taken to last for four shifts at least.
- **A pipeline's racks** are dealt afresh at each shift, since taking single racks would undo the dealing.
