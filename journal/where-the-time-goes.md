# Where the time goes

**The questions, which one machine cannot answer.**

1. In each window on 64 separate machines, when have half, nine tenths and all finished, and why was the last one last?
2. What does a bare program with the same bursts and bytes take on the same machines?
3. Does a machine lose its cores together or one by one, and does it lose less if it uses fewer? [Warm cores](warm-cores.md) has the answer.
4. Does the whole reference end on the brief's 800 to 1,000 small machines, and how many of them should work? **We could have 500 machines at most,** so it ran on 499 and a coordinator.

The machines were virtual, 2 or 3 ms apart through tunnels that use their own cores, and their speeds differ twofold. The coordinator had eight cores. The runs have causal sync, default options and the release's guest.
Each sitting had other machines. [The targets, and what stands in their way](many-machines-at-their-bound.md), answer the second question.

`bench/time_table.py` makes the tables from a run's `partitions.csv`. A machine's clock is set by the windows that it opened soonest, so times within a window are good to about 1 ms.

**The limit** is the run's own compute, spread evenly, and for each round the quickest empty exchange that the run itself timed. It is given for the machines that worked, and for all of them.
The second is the limit of the hardware, and is far out of reach: beyond a machine for each pod there are twice the rounds, and a bare exchange took 20 ms among 64 and 12 among 81.

## The reference on 64 machines of four cores

The whole 100 ms, by 8d07d397, from launch to verified.

It took **112 s,** and 16 of the 64 machines worked.

| Spread over | Compute, s | 9,309 exchanges of 1.3 ms, s | The limit, s | The run over that |
| --- | --- | --- | --- | --- |
| 16 | 37.8 | 12.4 | 50.2 | 2.24 |
| 64 | 9.44 | 12.4 | 21.8 | 5.14 |

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| Launch: joined, s | 0.115 | 0.215 | 0.262 |
| Set-up: ready, s | 0.791 | 1.52 | 1.53 |
| A window: sent, ms of 11.0 | 3.42 | 5.05 | 8.71 |
| Each of 13 checkpoints: stored, s | 0.0695 | 0.0751 | 0.083 |
| Each of 13 checkpoints: copied, s | 0.0963 | 0.223 | 0.3 |
| End: the last epoch, s | 110 | 110 | 110 |
| The coordinator's results, s |  |  | 111 |
| `verify`, s |  |  | 112 |

| A member's time | s | Share |
| --- | --- | --- |
| Computing | 37.8 | 34% |
| Sending | 2.81 | 2% |
| Waiting, until 90% have sent | 6.4 | 6% |
| Waiting for the last tenth | 34.2 | 30% |
| Waiting for the last one's frames | 21.7 | 19% |
| Saving checkpoints | 0.614 | 1% |
| Waiting for disks | 0 | 0% |
| Shifts | 1.85 | 2% |
| Between epochs, and recoveries | 3.35 | 3% |
| Launch and set-up | 1.53 | 1% |
| Results and `verify` | 2.13 | 2% |

| Why the last was last | Share of the tail |
| --- | --- |
| a brief stall of a usual machine | 11% |
| a slower machine | 12% |
| it began late, awaiting frames or its core | 71% |
| its cores were being taken | 6% |
| more work | 0% |

In an earlier sitting, with cores that never cooled and shifts that trusted their last seconds, it took 144 s: 54 of compute, 44 for the last tenth, and 18 for its frames. That run has the digest of one machine's.

## The reference on 499 machines of one core

The whole 100 ms, by a draft of 88d5b245. One member was stopped for 2 s. The run verified, and has the digest of one machine's run.

It took **307 s,** and 16 of the 499 machines worked.

| Spread over | Compute, s | 9,368 exchanges of 1.9 ms, s | The limit, s | The run over that |
| --- | --- | --- | --- | --- |
| 16 | 133 | 17.9 | 151 | 2.03 |
| 499 | 4.27 | 17.9 | 22.2 | 13.9 |

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| Launch: joined, s | 0.39 | 0.394 | 0.396 |
| Set-up: ready, s | 0.939 | 0.959 | 1.82 |
| A window: sent, ms of 30.3 | 14.5 | 19.1 | 28.4 |
| Each of 7 checkpoints: stored, s | 0.177 | 0.197 | 0.236 |
| Each of 7 checkpoints: copied, s | 0.233 | 0.292 | 0.52 |
| End: the last epoch, s | 304 | 305 | 305 |
| The coordinator's results, s |  |  | 305 |
| `verify`, s |  |  | 307 |

| A member's time | s | Share |
| --- | --- | --- |
| Computing | 133 | 43% |
| Sending | 6.83 | 2% |
| Waiting, until 90% have sent | 38.6 | 13% |
| Waiting for the last tenth | 87.3 | 28% |
| Waiting for the last one's frames | 17.7 | 6% |
| Saving checkpoints | 1.19 | 0% |
| Waiting for disks | 0 | 0% |
| Shifts | 3.3 | 1% |
| Between epochs, and recoveries | 14.4 | 5% |
| Launch and set-up | 1.82 | 1% |
| Results and `verify` | 2.6 | 1% |

| Why the last was last | Share of the tail |
| --- | --- |
| a brief stall of a usual machine | 12% |
| a pause | 2% |
| a slower machine | 3% |
| it began late, awaiting frames or its core | 22% |
| its cores were being taken | 61% |
| more work | 0% |

A first team of a quarter would have had 125. Among imagined machines the first guess chose 86, under the cut by planes. They were not tried: their bare exchange alone, at 11.6 ms, is a dilation of 1,900, where this run had 2,700.

## 65,536 hosts on 64 machines of four cores

The first 25 ms, by a draft with cores that never cooled, before the coordinator's end and `verify` were made quicker. The whole 100 ms were not run.

It took **181 s,** and 59 to 64 of the 64 machines worked.

| Spread over | Compute, s | 2,121 exchanges of 8.2 ms, s | The limit, s | The run over that |
| --- | --- | --- | --- | --- |
| 64 | 52.8 | 17.3 | 70.1 | 2.58 |

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| Launch: joined, s | 1.89 | 1.89 | 1.89 |
| Set-up: ready, s | 5.06 | 5.06 | 5.07 |
| A window: sent, ms of 57.0 | 26.6 | 37.1 | 53.6 |
| Each of 3 checkpoints: stored, s | 0.511 | 0.618 | 0.795 |
| Each of 3 checkpoints: copied, s | 1.4 | 1.86 | 2.49 |
| End: the last epoch, s | 142 | 142 | 142 |
| The coordinator's results, s |  |  | 164 |
| `verify`, s |  |  | 181 |

| A member's time | s | Share |
| --- | --- | --- |
| Computing | 55.7 | 31% |
| Sending | 3.64 | 2% |
| Waiting, until 90% have sent | 19.4 | 11% |
| Waiting for the last tenth | 34.9 | 19% |
| Waiting for the last one's frames | 7.26 | 4% |
| Saving checkpoints | 0.786 | 0% |
| Waiting for disks | 0 | 0% |
| Shifts | 4.95 | 3% |
| Between epochs, and recoveries | 10.3 | 6% |
| Launch and set-up | 5.07 | 3% |
| Results and `verify` | 39.2 | 22% |

| Why the last was last | Share of the tail |
| --- | --- |
| a brief stall of a usual machine | 10% |
| a slower machine | 10% |
| it began late, awaiting frames or its core | 50% |
| its cores were being taken | 13% |
| more work | 17% |

Its quickest empty exchange is long because each epoch times just one, among 59 machines or more. Working ahead makes some starts look late that are not.
