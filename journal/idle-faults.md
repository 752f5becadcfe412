# A fault that strikes no packet changes no flow

A study of faults compares a run with one against a run without. If a player is told that a fault exists, the two differ in more than the fault.
We read every variable and default that the faults reach, and then compared each bundled player's flows with and without idle ones (`tests/e2e/baselines/test_idle_faults.py`).

| The way | What it changed | Now | Cost |
|---|---|---|---|
| `SLOWLIGHT_QUEUE_NS`, withheld beside a lossy fault | Whether sprayed packets passed for lost | [Deleted](bugs/late-packets-pass-for-lost.md) | `transport` repeats some late packets |
| `SLOWLIGHT_LOSSLESS`, withheld likewise | `rdma`'s timeout, from 67 to 4 ms, which a paused queue can outlast | It goes by the switches alone | A window that a fault loses under PFC waits 67 ms, as under perftest |
| The longest detour of the run | `sctp`'s receive buffer | [It follows each flow's own detour](bugs/sctp-shares-follow-its-buffers.md) | |
| The most switches of any detour | `hpcc`'s header, by 16 bytes a switch in every packet | Room for the usual paths, and probes on longer detours | See below |

## The timeout of `rdma`

The short one everywhere made [a wide incast take 3.8 times too long](bugs/go-back-n-timeouts.md). Shortening it only while a fault lasts would still change flows that the fault never meets.
A real NIC knows of no fault, so the long one stays, and a study of outages under PFC sets `--timeout` for all its variants.

## The header of `hpcc`

A flow's packets are cut once, so their header cannot grow when it is rerouted. Refusing long detours, as the NIC's law does, would have ended experiments that work.
Where a detour fills the room, a probe with room for all goes with every fourth packet, and the flow reads only those.
A probe with each packet of a small window would cost 5% of the link.

Against room for all in every packet, on a detour of 7 switches, 1, 8 and 64 flows carry from 1.0% less to 1.7% more. On one of 30 they carry 6 to 10% more.
The queue of 64 flows was 1.2 to 2.3 times as long in five settings, and in two that had not settled 16 times and a fifth as long.

## The players' own instructions

On a counted CPU, an idle `down` fault on a ring still moved nearly every flow of `transport`, `ndp`, `hpcc` and `sctp`, by up to 0.6%. The table of detours lay on the heap, was searched by its size,
and was read after the first socket had ended the free start-up. `hpcc` also took another path for each datagram if any detour was long.
The table is now read first, into a mapping of its own, and searched in a fixed number of steps. `hpcc`'s buffers always allow for the longest prefix.

A flow of `sctp` that starts at time zero still moved, by 40 ns. usrsctp reads a clock early, so most of its start-up is paid for. `SLOWLIGHT_DETOURS` was set only beside a fault, which moved the stack by 48 bytes,
and the C library's routines take other paths at other alignments. The variable is now always set.

PFC's headroom is no such way. A `rate` fault raises only the point at which it would overflow, which is never reached without the fault, and takes nothing from the shared buffer.
