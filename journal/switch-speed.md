# The switches' quick path

The aim was switches twice as fast. **That was missed.** `fabric_bench --pods 4` gave these, with both builds running at once on one busy core, so only ratios within a row count.

| Change | Case | ns a hop, before and after |
|---|---|---|
| Book a batch if its longest backlog is below every threshold, and not only if its sum is | Spraying, with ECN from 30 kB | 82.9, 59.4 |
| That, and booking at ports that trim | 100 kB a port | 116.1, 80.1 |
| The same two | The reference's switches | 64.1, 64.5 |
| | With 32 MB and PFC | 69.8, 70.5 |
| | 400 Gb/s, ECMP, PFC and ECN from 400 kB | 64.7, 64.8 |
| Finding all of a batch's ports before dealing it out (dropped) | With 32 MB and PFC | 70.5, 71.0 |

The table of places for graphs first cost every fabric 6%, because GCC stopped inlining the sending of a packet. Forcing that, and skipping the arithmetic where a link leads to one element, left 3% on the
reference's switches and nothing with PFC.

What remains is flat. A hop copies its descriptor four times (outbox, element's pile, port's pile, sort) and hashes three times (two tallies and the path), and no instruction has more than about 2% of the time.
Halving that needs fewer passes, such as dealing from the inbox straight to the ports, and was not tried. Weighted queues and meters still go packet by packet. [Later work](worker-speed.md) booked telemetry and removed two of the copies.
