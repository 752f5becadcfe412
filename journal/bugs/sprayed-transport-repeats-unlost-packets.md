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
