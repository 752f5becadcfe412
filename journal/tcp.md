# TCP: written here, and what it costs

## The problem

TCP is the baseline that a new transport is compared with, and half of the stock programs need it. It has to run inside
the guest runtime: no libc, heap, globals or floating point, 4,096 instances, timers in picoseconds, state that a
checkpoint can copy, and a few microseconds of CPU for each packet.

## Could a library do it?

| Candidate | Why not |
|---|---|
| lwIP 2.1.3 (Debian's; its headers were read) | It can send SACK blocks but has no option to act on them. Its options name no ECN, RACK, CUBIC or DCTCP. Its timer ticks every 250 ms and its connections hang off globals. All that we need would be ours to add. |
| FreeBSD's stack, as F-Stack packages it | It has RACK-TLP, but it is a kernel's network layer built on DPDK. |
| mTCP, smoltcp, gVisor's netstack, LKL | Not tried. From memory: DPDK with threads, Rust, Go, and a whole kernel for each host. |

So it is written here, in about 2,400 lines.

## Decisions

**The send buffer is the transmit pool.** The obvious design copies written bytes to a buffer and again into each packet.
A cold 4 kB copy is about a tenth of a packet's whole budget, so `write` cuts the stream into segments at once, in the
buffers in which they will travel, and only a retransmission copies. The price: a segment's size is fixed when it is
written, so a window smaller than a segment needs a split, and a full segment has no room for SACK blocks.

**Acknowledgements are coalesced.** With one for every second segment, and one for each that is out of order, spraying
made nearly every segment draw its own. A real host at this rate acknowledges once for each offloaded batch. 128 hosts,
5 ms of the reference's traffic, one thread each, side by side on a loaded machine (so compare only within the table):

| `ack_coalescing` | Packets | CPU, s | Slowdown, median / p99 |
|---|---|---|---|
| 0 | 1,689,928 | 10.2 | 2.29 / 18.4 |
| 2 µs | 1,328,459 | 8.6 | 2.28 / 16.0 |
| **4 µs** | 1,247,167 | 8.6 | 2.29 / 14.9 |
| 8 µs | 1,206,007 | 7.8 | 2.31 / 14.8 |

The results hardly move. 8 µs is cheaper still, but it is a whole round trip inside a rack. Commit 6be28e6 has TCP without it.

**The flow player writes just in time.** With 32 kB of unsent data a segment's buffer had gone cold again by the time
its header was written. In two side-by-side rounds `TCP_NOTSENT_LOWAT` of 32 kB took 9.5 and 10.1 s, 16 kB 7.7 and 8.9, and
8.4 kB 7.5 and 7.7. Later rounds were too noisy to rank sizes from 4 to 12.5 kB. It uses 12 kB.

**Nothing that merely expires has a timer.** A run ends when nothing is pending, so a timer for TIME-WAIT or for
reassembly would add 60 or 30 virtual seconds to `virtual_ns`. Both are swept when they are next touched.

**Patience is a time, not a count.** With a first timeout of 5 ms, Linux's six retries would give up within a second.

Where it follows Linux and where not is in `tcp-against-linux.md`, and how it shares the NIC in `nic-sharing.md`.

## Why it costs more than the bundled transport

The aim was to cost no more. On 128 hosts with the reference's traffic it took 1.3 to 2 times the CPU in most side-by-side
runs on a loaded machine, and 1.5 times in one 5 ms run of the reference itself. Counting shows a floor:

| In a millisecond of steady state, 128 hosts | Bundled transport | TCP |
|---|---|---|
| Activations, of 32,000 possible | 25,800 | 30,700 |
| Of those, with no packet in or out | 250 | 50 |
| Packets | 197,000 | 234,000 |

So timers wake nobody needlessly, in either. The transport serves one flow at a time at line rate, which leaves a host
idle in a fifth of its turns. TCP shares every link among slower flows, so a host is never idle, and touches several
connections in each turn, each with cold queues, a socket and an epoll entry. The stack's misses were the rest of the gap:
finding the connection, and writing the header of a segment that was filled in an earlier turn. Handing an acknowledged
segment's buffer straight to the next write, and prefetching a batch's connections together, each took about 5% off the
runtime's share.

A later count on 256 hosts gave 0.24 changes of process for each data packet over 10 ms of TCP, against 0.16 to 0.19 for the
transport. In a profile of 2,048 hosts the runtime had 42% of all samples and no line of TCP more than 1.6%: each was a load behind
a pointer, from table to connection to queue to buffer. The same connections are usually active in the next turn, so a host now
lists their lines as it goes to sleep, and fetches them together as it wakes (781c49a). Whole runs were too noisy to show this, so
the measure is the runtime's samples over the worker's, which the change does not touch:

| Variant | Runtime / worker |
|---|---|
| Before | 2.20, 2.26 |
| Connections, queues, sockets, epoll entries and the next buffers | 1.98 |
| Also the pool's states, and each buffer as it is acknowledged | 2.01 |
| **The first, and the last line of a copy before the rest is streamed** | 1.95 |

That is about 5% of the whole. What is left of the copy into a segment is the walk to its page, which only huge pages would spare,
at 2 MB a host. TCP remains half as dear again as the transport was before repeated tails were shared, and it gains nothing from
those, since a stream's segments do not repeat. For its memory see `memory.md`, and for what came later `tcp-repeats.md`.

## What the tests found

The loopback transcript agreed with Linux at the first run, and iperf3 filled the link. Neither failed on these:

- The window grew to 1 GB while the NIC was the limit, because "the window was full" was never forgotten. Only iperf3's
  `Cwnd` column showed it.
- After one damaged header the two ends acknowledged each other's acknowledgements without end. Answers to empty segments
  are now limited to one for each timeout.
- Seed 3129 (20% loss, no timestamps) drove the timeout to 120 s. Karn's rule had been applied to each segment, but one
  that waits behind a hole is just as ambiguous as the one that fills it. The test had been stopping at 300 seeds.
- After a needless timeout, RACK took the answer to the original for an answer to the copy and resent the whole window.
  RFC 8985's check of the echoed timestamp is not optional.
- Coalescing made the reordering test 2.7 times slower, and the first guess, an ignored duplicate SACK in an overtaken
  acknowledgement, was a real gap but not the cause. A segment was declared lost, and arrived before it could be resent;
  with no retransmission to prove needless, the recovery was never undone.
- With an MTU of 65,535 flows stalled for 200 ms. A chunk cut to fit the first window became "partial" when the window
  grew, and `MSG_MORE` held it for a rest that could not be written until it had left.
- Wrong guess in a test: that RACK repairs a lost retransmission when nothing is sent after it. It cannot; that takes a timeout.

Reading the code again found that a 16-bit IP id recurs within milliseconds at this rate, so a stale fragment could
complete a later datagram, with no checksum to catch it. Fragments must now be close in their sender's packet numbers.

## Beside ns-3

The first comparison was already within 13% in every size class, and nothing was tuned to it. Its figures are in
`docs/network.md`. ns-3 took 230 and 397 CPU-seconds for the two loads, and we took 5 and 11, on a busy machine.

## How the flow player keeps connections ready

`run: [tcp, "{index}", "{flows}"]` plays an experiment's [traffic](../docs/traffic.md) over ordinary sockets, with `TCP_NODELAY`. It
opens each connection 1 ms, or four of its host's longest round trips if that is more (`--ahead`, in microseconds), before the flow that needs it, reuses it for later flows to that
host (the last used first), and puts one flow on it at a time. Once its host's flows have begun it opens one at a time, after those that are due. One that is refused is tried again after four round trips.

- It keeps as many ready as flows to that host start within four round trips. Against congestion it adds more, up to one for each flow of that millisecond: 64 at once, and then one for every eighth flow.
- A flow that waits for others takes one from a reserve, which is filled up as it is used: 16 connections to a host, down to 2 where there are many such hosts, and up to 1,024 where such flows have consecutive ids, as those of a burst do, or follow rows that start close together. The list no longer says what they wait for.
- A flow that finds none ready takes the first that opens or comes free.

So a handshake is timed only in a burst or a backlog beyond that, and in a flow that starts before one can have ended: nothing is sent before the
programs start, so leave a round trip for it, as `traffic.start` does, and about ten calls for each connection. With `--per-flow 1` each flow opens its own connection at its start, and pays for the
handshake. The player also runs natively.

## The flow player's limits

At most 16,384 connections are open to one host. After 8,192 have been closed, further ones are reset, so that `TIME_WAIT` cannot use up the ports. `--payload` limits the segments, if it is given.
