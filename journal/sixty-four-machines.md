# Where a round goes on 64 separate machines

**The questions, which 32 cores cannot answer.** Every case was slower on 64 machines than on 16. Workers on one machine have no latency, equal speeds, and no network that uses their cores,
and 16 machines do not show the fault. So each question takes 64 machines of four cores, and one for the coordinator.

1. How much of a round is ours, beside a bare exchange of the same frames? Is it the frames from everybody to everybody, the bodies that go apart, spinning, pinning, the repairs, or the shape?
2. With the changes, what do 64 machines gain over 16, and over abcc1e7c on the same machines?
3. Do pods stay whole on 64, once a cut is weighed by what rounds cost there?

The machines were virtual (EPYC), joined by tunnels that use their own cores, and shared their hosts with other tenants. Three sittings took 207 core-hours, and the second was the noisiest.
A bare exchange among 16 took 4.5 ms in the first and 17 to 20 in the second. So compare only within a table, and trust no single run.

## The profile

A laboratory build (bcb60667) logged every window, and changed the exchange's settings with each epoch of 400 ms, so that they alternate within one run. Nothing moved between machines.
Milliseconds of a round under causal sync, as means of 40 to 86 rounds, with no early repairs and no spinning:

| | Shape | Frames | The round | Mean compute | Each window's slowest | The least that any machine waited |
|---|---|---|---|---|---|---|
| 16,384 hosts on 64 | All to all | 63 | 101 | 12.8 | 78 | 13.3 |
| | Grid | 14 | 90 | 11.8 | 73 | 9.8 |
| | Ring | 10 | 88 | 11.5 | 65 | 9.5 |
| The reference on 64 | All to all | 63 | 58 | 2.9 | 29 | 10.4 |
| | Grid | 14 | 47 | 2.4 | 27 | 7.4 |
| | Ring | 9 | 43 | 2.2 | 23 | 7.7 |
| | Tree | 3 | 38 | 2.1 | 21 | 11.5 |
| 16,384 hosts on the 32 calmest | All to all | 31 | 47 | 12.1 | 38 | 5.5 |
| | Grid | 11 | 49 | 11.5 | 38 | 6.8 |
| On the 16 calmest | All to all | 15 | 44 | 19.1 | 38 | 4.4 |

`bare_exchange` among the same 64, minutes earlier. Each figure is the mean over a second, in ms.

| A machine's bytes | All to all | Grid of two hops | Of three | Tree | Star |
|---|---|---|---|---|---|
| None: TCP; UDP | 18; 25 | 17; 18 | 17; 17 | 18; 17 | 11; 9 |
| 100 kB | 21; 21 | 18; 18 | 23; 17 | | |
| 1 MB | 30; 54 | 39; 40 | 57 | | |
| 100 kB, spinning | 22; 19 | 19; 21 | | | |
| 100 kB, all four cores busy | 32; 30 | 18; 19 | | | |
| 100 kB, one core left free | 37; 35 | 18; 19 | | | |

**Three quarters of a round is the wait for machines whose cores the hypervisor has taken.** The median machine computed for 7 or 8 ms. A dozen or more took 25 to 60, and `/proc/stat` showed
1 to 1.9 stolen cores on each, against under 0.1 on the calm ones. Which they are drifts: one went from 6 ms to 58 within minutes, and another from 31 to 5. They hold up a bare exchange too, so a smaller share does not help.

| Suspect | Finding |
|---|---|
| A frame from everybody to everybody | 10 to 35% of the round on 64, and nothing on 32. Sixty more frames each way cost a machine about 15 ms of processor time, which a robbed one does not have. |
| A shape chosen once | The best differs by case, as above. In the timing at start-up, 64 machines chose a tree in some runs and a grid in others. |
| Repairs | No datagram overflowed a buffer, and one machine's TCP resent 186 segments in all the bare exchanges. But a wait of twice the usual, or of 100 ms, questioned every peer. With 500 such datagrams a machine, a round took 170 ms in place of 101. |
| Bodies sent apart | They added 2 frames to the grid's 14. No host waited for one. |
| Spinning | 8 to 10% faster on calm machines, and 10 to 20% slower with robbed ones. Both are near the noise, so it stays. |
| Threads on every core | The robbed machines took about 45 ms with one, two, three or four threads. Leaving a core free did not speed a bare exchange. |
| One thread reads the round | Our exchange after the slowest is shorter than a bare one, which includes the stalls. So nothing was built for it. |
| An epoch's end | Two rounds that only drain, two empty ones and the coordinator's order: 70 ms on the calm 32, and 150 or more on 64. |

**A wrong guess, and our own doing:** the 500 questions first looked like the whole answer. But the laboratory build reconnected at each epoch, and those waits of no length reset the mean wait. The product asked
that often only in its first forty rounds, and in rounds of over 100 ms. Beats were not looked at.

## The changes

| Change | By itself |
|---|---|
| A wait asks early only on paths that have lost something, and everywhere after eight times the usual | At most the 170 to 101 above, or 110 to 90 in a grid. A first loss now costs eight usual waits in place of two. |
| The run's own windows choose the shape, and each round names the next one's | 10 to 35% where the start-up choice is wrong, by the first table. The contest that [we once deleted](exchanging-windows.md#the-shape) compared shapes that differed by 6%. |
| Whether a peer's data is relayed is decided once a round, up to 16 kB | A census takes no frame of its own, by `relay_test.cpp`. Its bytes still grow with the machines. Limits of 8 and 50 kB took the same time. |
| Threads that compute pass a round on, so hosts run during a round of any shape | Not timed alone |
| A steady epoch runs on to 300 exchanges, or 4 s | Epochs that ran their 4 s lost 2 to 5% outside windows. Whole runs on 64 lost 6 to 15%, with their shifts, against the release's 10 to 12. |
| A cut is weighed by what rounds have really cost | See below: about 1.5 times on 64 |

Longer epochs alone would delay the relief of a machine that has turned slow, which happens several times a minute here. So an epoch that falls a quarter of a second behind its usual pace ends.
Dropping one of the two empty rounds would save a three-hundredth, and lose `latency_s`.

`bench/far_machines` reproduces this on one machine. On four cores, 1,024 hosts on 16 workers took 4.0 ms for 2 µs, and 20.1 when four of them ran for a fifth of the time.
It has a tunnel of its own because not every kernel has `netem`. A packet there takes time but no core.

## What 64 machines gain

Dilation over the second half of cuts of 3 to 8 ms, under causal sync, with default options and the release's guest. It leaves out a move's restore. Every run is listed, in order, and every one verified.
Runs of one build and seed that came to their end had one digest. A star marks one that was stopped after 60 or 70 s, or ended about then. The new builds have all of this round's changes, not only this page's.

| Sitting | Case | abcc1e7c on 16 | On 64 | New on 16 | On 64 |
|---|---|---|---|---|---|
| 2: 035dca20 | 16,384 hosts | 6,322*; 9,466 | 11,658* | 6,509; 6,037 | 6,540; 7,224 with two threads |
| | The reference | 5,209 | 13,425* | 1,854 | 6,267; 5,306 with one thread |
| | 65,536 hosts | | 18,208* | | 13,865 |
| 2: 9494342a | 16,384 hosts | 6,825 | **4,261** | 3,745 | **7,351*** |
| | The reference | | | 1,384 | 6,503 |
| 3: with whole pods | 16,384 hosts | | 8,738*; 6,778* | 5,839; 4,997 | **4,059; 4,562** |

**In the end 64 machines were 1.44 and 1.10 times as fast as 16, where the aim is 2,** and 2.2 and 1.5 times as fast as the release on the same 64.
The reference is still 3 to 5 times slower on 64 than on 16. Machines compute for a seventh of the time.

**The cut by planes lost where rounds are dear.** With a pod for each machine, one poor speed reading made it look better than whole pods, and a round then gained 6 µs in place of 12, though it cost five times its compute.
9494342a weighed the cuts by the rounds' measured cost, and still chose planes. Its first placement had no measurement, and probably one slow machine's pod outweighed it in the second. Now separate machines are taken
to lose 36 µs in a round until that is measured, and whole pods may pass over a machine that deserves under 0.4 of one. On a fast LAN that first guess is too high, which we have not timed.

In the second sitting a bare grid of 200 kB took 30 ms among all 64, and our whole round 29 once six had been left out. No bare exchange was timed among just those that stayed, so the aim of 1.2 times a bare one is not judged.

What is left:

- Each window's slowest still takes 3 to 5 times the median, and is another machine each time. Only slack of several rounds, or running a partition twice, would hide that.
- The reference has 16 pods, so 64 machines get half the stride and a quarter of the compute to spread it over. It should run on the calmest 16 from the start. One run went down to 16 after 40 s, with slow ones among them.
- After a restore, more than 64 workers keep their shape, since the others' peers would have to be dialed.
- Strict sync and the training step were not run on these machines.
