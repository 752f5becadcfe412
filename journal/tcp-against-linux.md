# TCP, read against Linux's source

## The problem

The model was written from the RFCs, and its tests asked whether bytes arrive. A comparison with Linux 6.1 found seven places
where a baseline in a paper would be wrong, and none failed a test. So the rules for windows, timers and
acknowledgements in `tcp_input.c`, `tcp_output.c`, `tcp_timer.c`, `tcp_recovery.c`, `tcp_rate.c`, `tcp_cubic.c` and `tcp_dctcp.c`
were set beside ours. `tests/net/tcp_linux_test.cpp` holds the rules that were taken, and `docs/network.md` lists what still differs.

| Reported | Before | Now | Linux |
|---|---|---|---|
| DCTCP's threshold over its window, for a loss after a mark | 1.16 | 0.50 | 0.50 |
| Default flows through a marking port: marks, mean queue | 4,188, 47 kB | 0, 804 kB | 0 |
| One, two lost segments at the tail, 2 ms path | 48.9, 50.9 ms | 206.8, 12.9 | 210, 16, with ticks of 4 ms |
| CUBIC's mean step | 7.2 segments | 1.0 | 1 |
| Window for `SO_RCVBUF` of 100,000, with 8,192 unread | 191,808 | 91,776 | Half of the doubled value |
| Resent for dropped, at 100 and 800 Gb/s | 945 for 573; 2,893 for 1,416 | 20 for 20; 150 for 150 | Equal |

The reading added: HyStart; CUBIC's Reno estimate, which in Linux never speeds up, and its 5% a round trip before a first loss;
the estimator of the timeout, and its sample from the oldest segment; 2 ms on the reordering timer; a new timeout when the
first segment is resent; a new threshold when a timeout recurs or a resend is lost after one; no undo after a mark; no growth
on SACKs alone; shrinking an unused window; quick acknowledgements after silence, duplicates and marks, and when a pushed
message is read; and `TCP_USER_TIMEOUT` for keep-alive and closed windows.

## Decisions

**Linux's 2 ms are not scaled.** The probe timer could have used a hundredth of `min_rto`, which is 2 ms at Linux's 200 and would
keep a lost tail cheap at our 1 ms. But then only one value of `min_rto` gives Linux, and papers use 5 ms and 200 µs. With the
literal rule a setting means what `ip route ... rto_min` means. At the default, a lost tail now costs a millisecond.

**Pacing is off, and HyStart on,** as in Linux without `fq`. 128 hosts, CUBIC, web search at load 0.5 for 8 ms, one seed:

| | Drops | Slowdown up to 100 kB: median | p99 | All flows: mean |
|---|---|---|---|---|
| Before | 62,946 | 2.0 | 23.2 | 4.2 |
| Before, unpaced | 65,806 | 2.1 | 63.8 | 4.4 |
| **Now** | 11,625 | 1.8 | 10.6 | 3.2 |
| Now, paced | 30,074 | 1.9 | 78.6 | 4.6 |
| Now, without HyStart | 57,563 | 2.0 | 87.1 | 5.5 |

I had taken HyStart for a wide-area matter, since its delay test needs 4 ms. Its other test, the length of a train of
acknowledgements, works at any scale, and it is the largest single change here: a fifth of the drops. Pacing doubles that
test's threshold, which is why paced flows drop more. Both move a baseline too far to be left to a note in the manual.

**DCTCP halves for every loss.** Linux does not when a timeout, or a loss repaired by a probe, comes during a reduction for
marks. RFC 8257 does not distinguish, and neither do we. On 16 hosts with 200 kB ports, drops fell from 22,607 to 15,094 and
small flows' 99th percentile from 35.1 to 28.3.

**An acknowledgement leaves before a fourth unreported island,** where Linux sends before a third. Ours are counted exactly,
so three are safe, and spraying opens islands all the time.

**A timestamp expires by its own age,** not by the connection's silence. Millisecond ticks would have moved the fault out to
24 days, but undoing a needless recovery needs ticks shorter than a round trip.

**The delivery rate is sampled once a round trip,** not for each segment, which would have doubled a chunk's size for a figure
that nothing here acts on.

## What went wrong on the way

With pacing off, one Reno flow with a tenth of a round trip of buffer fell from 81% of the link to 68%. I suspected the new
timers, but a plain writer showed a perfect sawtooth; only the flow player, which keeps 12 kB unsent, did not. SACKed data
counted against the third of the send buffer that must be free, so the writer slept through the second half of a long recovery.
The window then left in one burst, and was halved again. Pacing had hidden it. Linux's buffer never shrinks, so it has no such gap.

Four unpaced DCTCP flows across a tree can hold 28, 27, 13 and 27 Gb/s for tens of milliseconds. That looked like a rhythm
of the fixed `ack_coalescing`, so I drew each batch's length by the seed. The same flow still got 15 to 16, under the same seeds, and
through one switch the fixed length was fair (20 to 26 after the first 20 ms, five runs). So it follows from the paths, and the draw
was not kept. It goes with pacing or with `ack_coalescing: 0us`, and 52e69f3 had it too when unpaced.

The new rules and meters first cost 2,619 instructions a segment in TCP and the NIC, against 2,415 (callgrind,
`Tcp.fills_the_link_and_stops_growing_its_window`, both ends). Reading the usual timestamp option without the loop, leaving
`transmit` early at an end with nothing to send, and inlining brought that to 2,411.

Looking for numbers that wrap found two more: pacing stopped for ten segments in every 2^32, and a buffer of 1 GiB asked for
a window scale of 15.

## Published results, again

One seed each. "Before" is 52e69f3 on the same inputs. The first six rows are `bench/tcp_papers.py`. Linux's figures were
measured earlier, with Reno between namespaces through `tbf`. The papers' figures are left out where no source could be opened.

| Experiment | Expected | Before | Now |
|---|---|---|---|
| Incast at 1 Gb/s, 200 ms; 4, 8, 16, 47 servers | Collapse, by up to 90% | 910, 186, 78, 77 Mb/s | 921, 137, 42, 27 |
| The same, 200 µs | No collapse | 887, 864, 809, 723 | 919, 918, 897, 742 |
| At 100 Mb/s, 200 ms and `delayed_ack: 40ms` | Linux: 93, 55, 33, 11 | 79, 37, 32, 25 | 94, 43, 32, 12 |
| At 100 Mb/s, 5 ms | Linux: 94, 93, 88, 69 | 93, 92, 85, 62 | 94, 94, 91, 65 |
| Queue at 1 Gb/s, K = 20; Reno's | K; ten times as long | 19.5; 357 | 19.4; 368 |
| 95th percentile at 10 Gb/s, K = 40; 2, 10, 40 flows | K + N | | 42, 49, 80 |
| Five flows: Jain's index over a second, DCTCP and Reno | Near 1 | 1.000, 0.996 | 1.000, 0.992 |
| The first 10 ms with an index of 0.99 end, after DCTCP's fifth flow starts | | 38 ms | 48 ms |
| Two bottlenecks, K = 20 at both | Fair shares of 50, 50, 475 with headers | 45, 49, 446 | 45, 49, 444 |
| 20 kB behind two long flows, Reno and DCTCP | | 10.4, 1.7 ms | 9.3, 1.6 |
| The same with an initial window of 2 | | 18.0, 1.7 | 17.3, 1.8 |
| Reno's window at loss 1%, 0.1%, 0.01% | 1.22/√p: 12, 39, 122 | 12, 39, 127 | 12, 39, 128 |
| Reno with 0.1, 0.5, 1 round trips of buffer | 82%, 96%, 100% | 81, 96, 100 | 81, 96, 100 |

Beside ns-3, the largest difference in any class of flows went from 8.3% to 11.8%; those are 99th percentiles of a few hundred
flows, and medians are within 3.7%.
[A later entry](tcp-four-worse-figures.md) traces that, the convergence time and the four unequal flows.

A `min_rto` below `delayed_ack` is now allowed, since that pair is an experiment of its own, and SACK, tail probes and HyStart
can be turned off for the TCP of an older paper.

## Rules that the model takes from Linux

As in Linux:

- A tail loss probe waits two round trips and 2 ms, or `min_rto` in place of the 2 ms for a lone segment, but never longer than
  the timeout. So with the defaults, losing the end of a message costs about `min_rto`.
- DCTCP needs DCTCP at the listener too, and both must be chosen before the handshake. Otherwise the connection has no ECN,
  behaves as Reno, and reads back as `dctcp-reno`.
- A recovery that begins during a reduction for marks ends where that would have. So DCTCP halves twice for losses on both sides of that point.
- `SO_RCVBUF` reads back doubled, and the window is the size that was asked for.

## Smaller differences that remain

| Area | Here | Linux |
|---|---|---|
| Timestamps | Tick in microseconds, and expire after 30 minutes | Milliseconds, and 24 days |
| Giving up | After the times that Linux's counts of retries take | After those counts |
| `SO_RCVBUF`, `SO_SNDBUF` | Up to 512 MiB | Up to `rmem_max` and `wmem_max` |
| Acknowledgements | `delayed_ack` is fixed. Those for gaps wait for `ack_coalescing` too. | The delay adapts, from 40 to 200 ms. The first three for a gap go at once, and so do more while the receive window grows. |
| SACK | Blocks travel only in segments without data | In any |
| Reordering | A duplicate SACK counts as reordering. After any, SACKs alone grow the window. Without SACK, three duplicates always mean a loss. | Measures how far segments are displaced |
| A needless timeout | Is found by timestamps and duplicate SACKs | Also by F-RTO |
| CUBIC | Follows its curve at each acknowledgement. Its clock stops whenever the window is unused, as RFC 9438 says. | At most once a tick; only when nothing is in flight |

## The larger differences in full

| Area | Here | Linux |
|---|---|---|
| Offloads | None, so a burst is only what one acknowledgement lets go. `ack_coalescing` stands in for receive offload; with `0us`, every second segment is acknowledged at once. | Sends and receives batches of up to 64 kB |
| In the NIC | A connection keeps two packets there, and small writes merge only beyond those | A millisecond's worth, and at least two batches; a small write waits while any is queued |
| After a mark | Until it has nothing left to send, an unpaced connection delays each burst by a seeded draw of up to its round trip over its window, or over 16. So flows keep no fixed phase. | Interrupts and scheduling vary the timing |
| Timers | Exact. The reordering timer never outlasts the timeout. | Rounded up to ticks of 1 to 10 ms |
| Handshake | The first timeout is 5 × `min_rto` or twice the network's longest round trip, up to 1 s. A repeated SYN still asks for ECN. No SYN cookies. | 1 s, and then 3 s for the first data. It stops asking. |
| Receive window | All of `buffer` from the first round trip. It counts payload only. | Starts at 64 kB and grows with the reader's pace, to 3 MB. It counts memory. |
| Send buffer | Twice the congestion window and at least 128 KiB, so it shrinks again | Larger, and never shrinks |
| DCTCP | Halves for every loss, as RFC 8257 says. α has 20 bits. | Not for a timeout while reducing for marks, and by α for a loss that a probe repairs. 10 bits. |
| Memory of a path | None between connections. The least round trip is never forgotten. | Keeps a host's round trip and reordering; forgets the least after 5 minutes |
| `TCP_INFO` | The delivery rate is sampled once a round trip. `tcpi_probes` counts only keep-alives. `tcpi_reordering`, `rcv_mss`, `rcv_space` and `rcv_ssthresh` are constant. | At each acknowledgement; they adapt |
| Missing | Urgent data, Fast Open, `TCP_DEFER_ACCEPT`, timestamping of stream data, other congestion controls | |
