# Many machines: the targets, and what stands in their way

**The questions, which one machine cannot answer.** What do 64 machines gain over 16 and over abcc1e7c, with [warm cores](warm-cores.md) and [levelling](levelling.md)? And what could any program do on the same machines?

One sitting, on 64 virtual machines of four cores, with new seeds and the release's guest. A figure is the dilation over the second half of a cut. The four sets of 16 are the same machines, side by side.
Every run is listed, and every one verified. Those of one cut and seed had one digest, but for abcc1e7c's, whose model is older. The build is 8d07d397, and a star marks two drafts of it that differ little.

| Case | One machine | Each 16 | On 64 (the team) | abcc1e7c on 64 |
|---|---|---|---|---|
| The reference, strict, 4 ms | | 2,564; 2,716; 2,670; 3,960* | 2,765* (13) | |
| The reference, causal, 12 ms | 2,864 to 3,552* on eight, over 3 ms | 970; 1,090; 1,242; 1,187* | 865* (16); 911 over the whole 100 ms | 9,702 over 2.5 ms |
| 16,384 hosts, causal, 14 ms | 15,587; 14,838* over 1.5 ms | 2,306; 2,796; 2,719; 2,530* | 2,674* (55); 2,062* (50) | |
| Another seed | | 2,668; 2,714; 3,041; 3,476 | 1,926 (32); 2,042 (32) | 4,377 over 3 ms |
| 65,536 hosts, causal, 3 ms | | | 10,068* (52); 8,696* (51); 7,523 (64); c2e60ded 8,656 (52) | 12,062 |
| Another seed | | | 9,135 (51) | 21,695 |

## A bare program

`bare_exchange` ran in the same sitting. Before each exchange its four spinning threads share a burst of plain arithmetic, about as long as our mean compute. It has no cipher, no guests and no epochs. Its 16 are our first set. In ms:

| Like | A machine's bytes | The exchange alone | With its burst | Our round |
|---|---|---|---|---|
| The reference on 16 | 160 kB | 6.6 | 11.8 | 11.5, of which 4.4 is compute |
| 16,384 hosts on 16 | 650 kB | | 24.5 | 26.7; 31.4 |
| 16,384 hosts on 64 | 200 kB | 20.7; in a grid 19.5 | 22.0 | 21.5; 23.2; 23.2; 29.0, on 32 to 55 |
| 65,536 hosts on 64 | 1 MB | 27.1 | 41.2 | 80 to 109 |

## The targets

| Target | Result | What stands in the way |
|---|---|---|
| The reference is never slower on 64 | Met under causal sync: 1.30 times as fast. Level under strict: 1.08 against the mean, but three of the four sets were 2 to 7% faster. | |
| 16,384 hosts: 64 twice as fast as 16 | **Missed:** 1.54 and 1.46, and with the drafts 0.97 and 1.26 | The bare program gains 1.11. Twice as fast needs a round of 18 ms, and among all 64 the exchange alone takes 19.5. It was not timed among the best 32. |
| 65,536 hosts: a third of abcc1e7c's dilation | **Missed:** 0.62 and 0.42 | See below. |
| There, 55% in compute | **Missed:** 17 and 19%, and 38% in an earlier sitting | The bare program computes for 39% at most. |
| There, the whole in five minutes | **Missed,** and not run. By proportion it takes 13 to 17 minutes, or 9 in the earlier sitting, before its results. | The bare program's 8,333 rounds take 343 s. |
| There, 6 s outside the epochs of 3 ms | **Missed:** 15.6 and 13.2 s, for abcc1e7c's 31 and 23 | Set-up takes 3.6 to 5.0, the coordinator's results 6.8 to 7.4, and `verify` 3. |
| A round takes 1.2 times a bare one | Met for the reference on 16: 0.97 with the burst, and 1.08 less the compute. 16,384 hosts take 1.09 and 1.28 on 16, and 0.98 to 1.32 on 64. **Missed** with 65,536: 1.9 to 2.6. | |
| The model predicts the curves within 25% | **Missed.** From the first seed's sets of 16 it gives 1,640 for 16,384 hosts on 64, which is 15 to 39% low. On one machine it gives 7,400 and 2,160, which are a half and 30% low. | Its work grows with the power 0.2 of the machines, and a lone one needs 0.6 of that. Here a pod's window took 2.8 ms on one, 4.0 on 16, and 4.1 to 5.2 on 64. Constants of 0.1 and 0.75 made `auto` worse in its seeded runs: 1.26 times the best size at 98%, for under 1.2. They stay. |
| `plan`'s accuracy | From samples on other sizes, four local workers were predicted 27, 17, 18, 19 and 0% too slow, in `bench/plan_accuracy.py`'s five cases. | |

**What is these changes' gain alone?** With 16,384 hosts none is shown: in an earlier sitting a draft had 2,107, and c2e60ded 2,101. Nor is one with 65,536 here.
There a draft had 5,780 over 25 ms, and c2e60ded's code 8,099 in the sitting before, which is no pair. The gains on [the two](warm-cores.md) [pages](levelling.md) are of single windows, or of a model.

**With 65,536 hosts this sitting had [the unexplained exchange](inside-a-round.md#losses) again,** under c2e60ded too. Nine tenths of the team had sent after 21 to 56 ms, and then a few opened the next window about 80 ms late, others each time.
Their cores were mostly not being taken. Of 869,444 datagrams two were lost, and TCP repeated about 800 segments that were not needless, or three in a round. Empty rounds took up to 300 ms, and one bare round in a hundred over 110.
So frames are late in the tunnels, but we do not know why ours more often than the bare program's. In the earlier sitting the same round took 51 ms once levelled.

## One slow worker among local ones

`bench/slow_machine.py` on one virtual machine of 32 cores, by a draft. Each figure is one run: how many times slower 6 s are than 6 s before the fault. The load grows meanwhile, and undisturbed runs gave 0.99 to 1.29.

| It has | From | 4 workers | 16 workers |
|---|---|---|---|
| A third of its core | 5 s | 1.72; 1.36; 1.50 | 1.36; 0.96 |
| A quarter | 5 s | 1.39; 1.30 | 1.12; 1.27 |
| 10 ms in 40 | 5 s | 1.36; 1.30 | |
| 10 Mb/s, beside a spare | 15 s | | 1.12 |
| A flapping link, likewise | 15 s | | 1.39 |
| Syncs of 1 s, likewise | 15 s | | 2.61 |

The target is 1.15. **Four workers cannot reach it:** with a third of one core left they have 1.2 by arithmetic, and 1.33 without that worker, which sat out in every run. Sixteen met it in two runs of four, and for the slow link.
After the slow syncs a spare took over in time, but the move and its replay took 12 s, and the next epochs were twice as slow. We did not find why.

The run of 16 that once committed nothing in 20 s did not recur: not in these, nor in two runs on 11 cores of a machine whose load was 140. It stays unexplained.

## Left alone

- A shift with 65,536 hosts took 1.2 to 2.0 s, where it was 3 to 4, since fewer pods leave each machine. It still stops everybody. So do a checkpoint's copies, in effect: the next 12 windows took twice as long.
- On 499 machines a shift took up to 2.2 s.
- A program's path can change a run's results. glibc keeps it on the heap, so a `brk` falls elsewhere, and each call takes `call_cost`. That cost us two whole runs on one machine to find out.
