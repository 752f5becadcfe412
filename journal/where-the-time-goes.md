# Where the time goes

**The questions, which one machine cannot answer.**

1. In each window on 64 separate machines, when have half, nine tenths and all finished, and why was the last one last?
2. What does a bare program with the same bursts and bytes take on the same machines?
3. Does a machine lose its cores together or one by one, and does it lose less if it uses fewer? [Warm cores](warm-cores.md) has the answer.
4. Does the whole reference end on the brief's 800 to 1,000 small machines, and how many of them should work? **We could have 500 machines at most,** so it ran on 499 and a coordinator.

`bench/time_table.py` makes the tables from a run's `partitions.csv`. The machines were virtual, 2 or 3 ms apart through tunnels that use their own cores, and their speeds differ twofold.
The coordinator had eight cores. The runs have causal sync, default options and the release's guest. A machine's clock is set by the windows that it opened soonest, so its times within a window are good to about 1 ms.

## The reference on 499 machines of one core

One member was stopped for 2 s. The run verified, and has the digest of one machine's run.

Of 499 machines, 16 to 16 worked. It took 307 s, or 2.05 times the limit of 150 s: 132 s of compute on each of 16 machines, and 9,368 exchanges of 1.9 ms.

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

## The reference on 64 machines of four cores

With warm cores that never cool. It too has one machine's digest.

Of 64 machines, 16 to 16 worked. It took 144 s, or 2.08 times the limit of 69 s: 53 s of compute on each of 16 machines, and 9,309 exchanges of 1.7 ms.

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| Launch: joined, s | 0.201 | 0.242 | 0.271 |
| Set-up: ready, s | 0.866 | 1.54 | 1.54 |
| A window: sent, ms of 14.5 | 4.78 | 7.86 | 12.6 |
| Each of 15 checkpoints: stored, s | 0.0777 | 0.0895 | 0.106 |
| Each of 15 checkpoints: copied, s | 0.108 | 0.273 | 0.341 |
| End: the last epoch, s | 140 | 140 | 140 |
| The coordinator's results, s |  |  | 141 |
| `verify`, s |  |  | 144 |

| A member's time | s | Share |
| --- | --- | --- |
| Computing | 54.5 | 38% |
| Sending | 3.7 | 3% |
| Waiting, until 90% have sent | 15 | 10% |
| Waiting for the last tenth | 44.1 | 31% |
| Waiting for the last one's frames | 17.5 | 12% |
| Saving checkpoints | 0.82 | 1% |
| Waiting for disks | 0 | 0% |
| Shifts | 0.579 | 0% |
| Between epochs, and recoveries | 2.66 | 2% |
| Launch and set-up | 1.54 | 1% |
| Results and `verify` | 3.37 | 2% |

| Why the last was last | Share of the tail |
| --- | --- |
| a brief stall of a usual machine | 27% |
| a slower machine | 12% |
| it began late, awaiting frames or its core | 61% |
| its cores were being taken | 0% |
| more work | 0% |
