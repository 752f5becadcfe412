# The bundled transport

## The problem

The reference experiment is timed with this guest, so it must finish every one of three million flows, on 500 kB
ports that its own 64-to-1 incasts overflow, with packets sprayed out of order. Every control packet that it sends is
also work for the emulator. And it must stay an honest transport: the receiver has the flow list, but does not use it
to know that a flow has started.

## The design, and what was set aside

These were argued, not built:

- **Credit as a byte offset**, as in Homa. A receiver then cannot tell a loss from a sender that is busy with a
  shorter flow, and needs timers, resend requests and "busy" replies. Repeats are also outside its control, so they
  overflow the port again. We count credit in *transmissions*, repeats included. A loss gives its credit back as soon as
  a later packet arrives, and a repeat needs credit like any other packet.
- **Loss by sequence gaps** is wrong under spraying. The sender judges by time instead, and owns the only loss timer: a
  probe, sent at the data's priority so that it does not overtake the data.
- **Granting whatever is still missing** would send needless grants whenever a flow's last packets arrive out of order.
  So each packet carries the sender's own count of what it expects to send.

That core (`guests/common`) turned out to fit NDP and HPCC too: a pull is one more credit, and a window is credit that
the sender gives itself. Each guest is under 150 lines.

## Measurements

256 hosts (4 × 4 × 16) with the reference's links and traffic, seed 1, one run each. Slowdowns are at the 99th percentile.

Routing, for 10 ms; the flows need 3.88 million data packets:

| Routing | Packets sent | Dropped | 10–100 kB | 1–10 MB | Incast |
|---|---|---|---|---|---|
| spray | 4.38 M | 159 k | 2.1 | 4.7 | 54 |
| ecmp | 4.83 M | 502 k | 16.6 | 9.8 | 118 |

Under ECMP two line-rate flows collide on an uplink, which no receiver can see: about 40% of the drops were at
aggregation and core switches. With spraying all were at ToRs, nine in ten of them from short flows' first window,
which is mostly incast. So the examples spray. Control packets and needless repeats are then 8.6% of the data packets.

Credit, for 5 ms with spraying:

| Setting | Dropped | 10–100 kB | 1–10 MB | Incast |
|---|---|---|---|---|
| `--overcommit 100` | 64 k | 1.55 | 4.31 | 46 |
| `--overcommit 150` (the default) | 68 k | 2.98 | 4.10 | 48 |
| `--overcommit 200` | 122 k | 8.74 | 4.68 | 56 |
| `--unscheduled 16` | 66 k | 3.19 | 4.04 | 52 |

We expected overcommitment to be needed at this load, as it is in Homa. It gains only 2–5% for long flows, and costs
short ones their tail, since two windows do not fit a 500 kB port. The likely reason is that credit left unused for
1.5 round trips already stops counting against the budget. 150 stays the default as a hedge for higher loads, which
were not measured; 100 is at least as good at this one.

## Does it make needless work?

No. On 128 hosts under the reference's traffic, 1% of activations had no packet in or out. While the last flows
drained it was under 0.2%, and activations fell with the packets: 11,800 in the second millisecond after the traffic
ended and 280 in the sixth. Hosts that are done sleep for a second, well past the run's end.

`--spin 1` polls instead of sleeping, to time busy-polling guests. At 50% load that cost 2.2 times the CPU, with the same
median slowdown. At 0.5% load it cost 6.7 times, and the median slowdown rose from 1.01 to 1.70: a flow's start is only a
comparison with the clock, so the polling back-off overslept it, by up to 1/128 of the idle time before it. Rehearsals have
since fixed that (`how-guests-run.md`).

## Against htsim

The NDP guest matched htsim's median and last completion times within 2% on its first run, with no tuning
([the table](../docs/peers.md#ndp-against-htsim)). One detail was designed in rather than found: a trimmed header
overtakes queued data, so its timestamp must not count as proof that earlier packets were lost.

## The rules of the bundled transports

| For each flow | Rule |
|---|---|
| Window | It follows the round trip of the flow's own path, and has no other limit. `transport` gives a slower sender only the credit that its link can use. |
| Path | Each of 256 successive flows to one host leaves from another UDP port, so ECMP and flowlets place them independently. So do those of `sctp`. |
| Loss | A packet is lost once another has arrived that was sent, at the same priority, later by the present round trip and two to four times the worst reordering that the flow has seen. For `ndp` it is at least 1 ms. So on one path nothing is repeated that was not lost. A flow that is sprayed over one very slow path is as slow to repair its losses. |
| Probes | A flow that cannot send probes after two round trips, and no sooner than the receiver's link could carry four packets of each of its flows. Each probe doubles the wait, up to 64 round trips or 100,000 times a probe's time on the link, if that is longer. |
| End | In Slowlight a host serves until the run ends. Outside it, one whose flows are done exits after a silence of 32 such longest waits, and at least 1 s. |

`hpcc` extends its paper to wide incasts, where a flow sends less than a packet in a round trip. It then spreads a queue over the time between two of its
readings, counts the five additive steps in round trips, and keeps at least a thousandth of the link's rate. All flows have one base round trip, the longest of any of them,
and one additive step: 80 bytes in that, and more beyond 13 µs or if the slowest NIC has over 100 Gb/s. It compares only readings that are 200 ns or more apart.
The guest also [delays competing packets a little, and does not count the first two in a queue](bugs/hpcc-favours-faster-nics.md).
