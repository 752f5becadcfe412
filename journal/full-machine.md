# Why a packet costs more on 32 cores than on four

**Problem.** At the reference's density, four cores gained 1.8 to 1.9 times on release 0.2.0, but [32 cores only 1.47](host-speed.md). I expected something in the software that grows
with threads or hosts: spinning, serial work, TLB shootdowns or false sharing. **That was mostly wrong. Seven tenths of the difference appear between runs that share nothing but the machine.**

All figures are from `bench/core_time.py`, which runs 10 ms of the reference with seed 5171. The machine was an otherwise idle virtual one with 32 cores of an AMD EPYC of family 25, model 1.

## Unconnected copies

| Run, three times in turn | Wall s | Core-µs a packet |
|---|---|---|
| 512 hosts on four cores, the rest idle | 4.53, 4.54, 4.48 | 2.08, 2.09, 2.06 |
| **Eight such runs at once,** the median one | 7.16, 7.31, 7.43 | **3.30, 3.39, 3.43** |
| 4,096 hosts on 32 cores, no checkpoints | 9.34, 9.29, 8.79 | 3.79, 3.74, 3.57 |
| The same with default options | 10.05, 8.95, 9.54 | 4.03, 3.62, 3.93 |

So flawless scaling would give 3.4 core-µs here, and the target of 2.3 needs a packet that takes about 1.4 on four lone cores. Probably the 32 cores are two threads each of 16, which also share caches
and memory. The machine reports one thread a core and has no counters, and I did not tell these causes apart. The release was not run as copies, so why it loses less on a full machine is still open.

## The profile

One profile of each size, in ns a packet. Sharing the machine alone makes a figure 1.63 times larger, on average.

| Part | 32 cores | Four | Beyond 1.63 times |
|---|---|---|---|
| Guests and their runtime | 2,374 | 1,229 | 370 |
| The worker and the coordinator | 1,325 | 683 | 210 |
| – staging and hashing (`copy_128`) | 205 | 140 | none |
| – `PlainSwitch::run` and `route` | 285 | 160 | 24 |
| – `Agenda::fill` | 94 | 38 | 32 |
| – `prefetch_arrivals` | 57 | 12 | 37 |
| – `SwitchElement::prefetch` | 43 | 10 | 27 |
| The kernel | 417 | 208 | 78 |
| Spinning, the pool's lock and clock reads | 106 | 29 | 59 |
| Idle cores, which core-µs leave out | 859 | 151 | |

| Seconds | Phase | Idle cores |
|---|---|---|
| 0 to 0.5 | Launch | 29, then 10 |
| 0.5 to 8.6 | Traffic | 0 or 1; each epoch's end idles all for about 20 ms |
| Near 3.5 and 7.9 | Two checkpoints | 2 to 6 |
| 8.6 to 9.2 | The last flows | 9 to 16, and 4 or 5 spin |
| 9.2 to 10.3 | Guests die, and 8,202 files are completed and flushed | 16 to 28 |

In a 40 ms cut, calls to other cores, which include TLB shootdowns, took 3 ns a packet, and the entry of page faults 2. Huge pages for the worker's whole heap gave nothing once more: +4.5%, +1.1% and −1.9% on four cores of a busy machine.

## What to do next, by likely gain

None of this is built, and the gains are estimates. Judge each by eight copies at once, since four lone cores have caches and issue slots to spare.

| | Work | Costs now | Might gain |
|---|---|---|---|
| 1 | Fewer instructions and lines in hosts. First time pairs of cores, to learn whether they are siblings. If so, instructions count for more than [four cores showed](host-speed.md), and prefetches for less, so try those variants again. | 56% of CPU time | 10 to 20% |
| 2 | Smaller or rarer checkpoints | 5% of CPU time, within the runs' spread | 2 to 3% |
| 3 | Lines that come from other cores. The three rows of fills and prefetches are 2.5 to 4.8 times dearer. `Inbox::take` looks only one bundle ahead, however small. | 5% | 2% |
| 4 | Hash a repeated tail once. That changes every digest. With the same digests, 256-bit AES would serve CPUs like this one, which lack AVX-512. | 5% | 2%; 1% |
| 5 | Close an epoch on all threads. On another machine the closing thread took 3 to 6 ms for the engine, 3 to 4 for hosts and 1 for costs. | 2% of wall time | 1% |
| 6 | The run's end. A run of nine epochs has made only 2,300 hosts' folders by then. Make them all early, or write fewer files. | 11% of this cut's wall time, so about 1% of the whole reference's | 3% of short runs |

All of it together would give about 3.0 core-µs on this machine. To reach 2.3, hosts must wake less often or touch much less.
