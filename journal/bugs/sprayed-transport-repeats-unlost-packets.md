# Under spraying, `transport` repeats packets that were never lost

- **Found by:** a model's reading of the project's own records.
- **How it showed:** 377 repeats with no drop, for Hadoop flows over 16 hosts with buffers of 50 MB.
- **Cause:** A late packet and a lost one look the same to both ends until the late one comes. Only a bound on the queues tells them apart, and [the hint that gave one](late-packets-pass-for-lost.md) cost too much.
- **Not fixed.** These rules need no hint. Each ran once on that case, and on an incast of 15 flows of 64 kB into buffers of 100 kB, which does drop.

| The reordering window also covers | Repeats without a drop | The incast's worst slowdown |
|---|---|---|
| Nothing more, as today | 377 | 9.5 |
| The worst lateness that the receiving host has seen in any flow | 171 | 9.5 |
| That, and the sending host's longest round trip | 52 | 9.5 |
| That, and twice that round trip | 8 | 9.5 |
| 1 ms, until the host's first loss | 0 | 124.8 |

Whatever learns from the past repeats the first packet that is later than any before it, and lets one long queue slow every later repair. Only patience reaches zero, and that makes an ordinary incast 13 times slower.
The repeats are two in a thousand, are really sent and are truly counted, so the player stays as it is.

## Proof by the paths' own order

A queue keeps its order, so a packet is lost once a later one has come by each path. Switches choose the paths, so we sent a train of 16 probes wherever today's rule suspects a loss, and gave the packet up only if the whole train arrived.
A second form went back to today's rule once the host had proven a loss. Each ran once, under spraying.

| Case | Figure | Today | Trains | Trains until a loss |
|---|---|---|---|---|
| That case, with four seeds | Repeats without a drop | 377 to 547 | 0 | 0 |
| 128 hosts, 8 uplinks | The same | 1,526 | 18 | 18 |
| 16 uplinks, one slowed to a tenth | The same | 1,020 | 871 | 1,021 |
| The incast | Median and worst slowdown | 5.8, 9.6 | 10.9, 13.9 | 9.9, 10.7 |
| Its flows over a link that loses 30% | Worst slowdown | 28 | 2,830 | 2,830 |

Trains would pass the script, but a train misses one path of *n* with a chance of (1 − 1/*n*)¹⁶, and a sender does not know *n*. Longer ones are lost in part wherever there is real loss, and a lost probe looks like a late one.
With 64 probes the incast's link carried five times the packets. So we did not keep them: they trade a few needless repeats for much slower repairs.
