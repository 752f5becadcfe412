# A long pause costs `rdma` a timeout, and `tcp` a handshake

- **Found by:** [the fix that keeps connections ready](idle-pause-moves-rdma-flows.md), which left it.
- **How it showed:** of 5,000 flows that began in a receiver's pause of 6.5 ms, those beyond the 4,096th took 67 ms.
- **Cause:** they found no queue pair. A NIC drops such packets in silence, so the sender waited for its timeout.
- **Built for `rdma`, and undone:** a player that finds itself behind, and makes a receiver after its flow's start, *nudges* the sender with an empty write. The sender answers with an empty write of its own, which shows the receiver a gap, and so draws a NAK. A nudge has no timeout: one that is lost cannot fail the connection, and the flow then waits as before.

| Under PFC, a pause of 13.5 ms | Flows | Over 50 ms, before and after | Slowest in ms, before and after |
|---|---|---|---|
| `dcqcn`, 4 kB | 20,888 | 1,907 and 0 | 67.1 and 13.6 |
| `dcqcn`, fresh, 20 kB | 5,604 | 603 and 0 | 67.1 and 15.3 |
| `dcqcn`, fresh, 1 MB | 160 | 14 and 0 | 67.7 and 18.2 |
| `swift` or `nscc`, 4 kB | 20,888 | 0 and 0 | 13.51 and 13.55 |
| `dcqcn`, 4 kB, all hosts pause | 20,888 | 0 and 0 | 13.56 and 13.61 |

- **Not taken:** a sender that probes after a while would move every long flow under PFC. A nudge by an unreliable pair would make the host's goodput and repeats unknown.
- **Why it was undone:** it [moved runs without a pause](nudges-are-dropped-without-a-pause.md). It also left [`hpcc`](hpcc-still-waits-after-a-long-pause.md), [flows that wait](waiting-flow-gets-no-nudge.md), and some flows of `dcqcn` under spraying, which took over 50 ms.
- **Open for both:** beyond 64 flows `tcp` pays one round trip. The script is in `tests/faults/known_bugs`.
- **Built for `tcp`, and not taken:** a lead of 4,096 flows for 64, which grows as slowly. The script's slowest flow then takes 1,208 µs for 1,609, which is right. But runs without a pause move. On 128 hosts at 10 Gb/s, 2,478 of 47,641 flows of 20 kB at a load of 0.3 moved, by factors from 0.60 to 1.39, and their mean by under 0.01%. None moved in two runs with 62 and 124 flows for each host.
- **Why no lead can do:** the player is not told of a pause, so what it opens before one it also opens in a run without. After the pause only TCP Fast Open could spare the handshake, and the model's stack has none. To open every connection at the start is [the congestion of earlier flows](later-incast-slows-tcps-first-flows.md).
