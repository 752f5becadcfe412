# The NIC alone orders, counts and slows a host's packets

## Beside RDMA

On a host with RDMA, a socket's packet passes two queues: the host's, and the RDMA NIC's. The host counted a packet, and delivered one inside itself, when it left the first.
So `tx_packets` counted packets that still waited, and a socket's first 64 KiB inside a host passed RDMA: 481 µs for 960.

| Question | Option | Result |
|---|---|---|
| Counts | A transmit stamp for every packet | Each wakes the host: 8 and 21% more wall time. |
| | **A quiet event, `PacketLeft`, treated as a placement is** | It wakes nobody, and is counted before any guest runs at or after its time. Linux's driver asks the host for the same count. |
| Order inside | Pause the sockets once they owe a packet | The lead that was the bug. |
| | **The host keeps the bytes, the NIC gives the packet its turns, and `PassedInside` says when it arrives** | 916 and 972 µs. Such a packet takes two bus delays, as RDMA's does. That was once a reason against it, but a wrong order costs more. |

## Rate faults

A rule that slowed hosts' links spared their sending direction, since a host's rate was fixed at its start: one host sent 29.3 Gb/s over a link of 10.

- A table of changes in the host's block would need up to 51 MB for 100,000 episodes on 16 NICs, where the block has 2. Not built.
- Changes as arrivals, like pause frames, would wake every idle host at every change. Not built.
- **Chosen:** the worker gives each activation the rates at its first work, and ends it where one changes. An idle host is not woken, nothing is stored, and hosts without such a fault pay one test an activation.

An RDMA NIC runs in the worker and asks the plan itself. Its host's sockets feel the fault through the NIC's pauses. `verify` holds a rule with a share of 100% to its rate, since nothing of that is drawn.
