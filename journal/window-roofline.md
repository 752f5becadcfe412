# The roofline of a window on separate machines

One strict window of the reference, 2 µs of virtual time, on 16 virtual machines of eight cores. [Another page](scaling-of-model-2.md#separate-machines) has the runs.

| Part | Its floor | Reached | What lies between |
|---|---|---|---|
| Messages: 15 from each machine | 2.4 to 2.9 ms, a bare exchange | 2.9 to 3.4 ms | Sealing, sending, and waking after 2 ms of spinning |
| Bytes: 30 kB from each | 0.2 ms at the tunnels' 1.4 Gb/s, inside the above | | A bare exchange of 145 kB takes no longer. Fresh payloads are 2 MB, and take 11.5 ms. |
| Compute | 0.27 ms, a sixteenth of one machine's | 0.70 to 0.75 ms | Hosts are woken twice as often, and packets are encoded. Causal sync takes 0.5. |
| The slowest machine | Nothing | 0.8 ms | The slowest on average explains half. The rest is chance: up to a tenth of a machine's processor time was stolen, and the tunnel has priority. |
| The coordinator, and all else between windows | Nothing | 0.15 ms | Epochs' last rounds and orders |
| **The window** | **2.7 to 3.2 ms** | **4.6 to 5.1 ms** | One machine takes 4.3 ms |

**So no strict run on 16 of these machines could be more than 1.6 times as fast as one,** even with no waiting and no cost of splitting. A bare exchange takes 1.0 to 1.3 ms between two machines, 1.4 among four,
and 4.1 among 32, whatever the protocol or the shape ([datagrams.md](datagrams.md)). In a bad hour it took 6 to 7 ms among 16. Our aim's formula has no term for the slowest machine, and that is
about what it is missed by.

Causal sync pays one exchange for six such windows. Its 12 µs take 10 ms: 3.0 of compute, 3.3 of waiting for the slowest, and 3.5 in the exchange, against a bare 2.3. Three times one
machine's speed needs 8.6. Hiding the exchange behind the compute cost more than it saved ([overlapping-rounds.md](overlapping-rounds.md)).

## Toward a dilation of 20

That is 40 µs for a window. The reference is about 35 core-milliseconds of work a window on one machine, and 90 when split, so it needs over 2,000 cores before any exchange, at two hosts each.
One hop of a LAN takes 25 µs, and a machine can send only a few frames through its kernel in the rest. So it needs frames without the kernel, cores that are never interrupted for
tens of microseconds, and either one hop among all machines or causal sync. We have no model that predicts the slice within 20%, so the manual's projection is still that of release 0.1.0.
