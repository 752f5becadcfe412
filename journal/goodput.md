# Goodput is what the receiving stack says

## The problem

The fabric worked goodput out from the wire. It followed TCP's sequence numbers, MPTCP's mappings and SCTP's chunks a second time, in 973 lines, and
Linux's verdicts travelled back through the engine to correct it. Three rules for SCTP had each been wrong somewhere. The carried load then guessed
which UDP bytes were a flow's, and trusted four programs by their names.

## The rule

Whoever hands bytes to a socket tells the NIC's `GoodputMeter` which arrival brought them. The meter is in the host, so it is checkpointed with the host, and sees
neither epochs nor placement. The worker only adds up its totals and receipts.

| Protocol | Who says, and when |
|---|---|
| UDP, raw sockets, a module's own | The stack, for any packet that it does not drop |
| The model's TCP | The connection, as its bytes come into order |
| Linux's TCP and MPTCP | The port, from the socket's own `bytes_received` before and after each segment |
| Linux's SCTP | The port, when it sees a chunk in the socket's queue |

Bytes that cannot be read yet wait in a `WaitingBytes`, which all of these share, with the packet that brought them first. Nothing is ever taken back.

## Options that were weighed, and not built

- **Count when the program reads, or when a gap closes.** A repair would then show as a burst above the link's rate.
- **Count TCP's bytes as they are stored out of order,** as before. Linux may prune them and take them again, and bytes behind a gap that never closes are the same fault as SCTP's stuck parts.
  The price of the stricter rule is that what still waits at `stop` is left out.
- **Keep the 30 s after which `goodput.csv` stopped waiting.** A later byte would add a second row for its interval, or not, by where epochs ended. The table now waits
  until the bytes count or are given up, and parks its later rows in a nameless file meanwhile. They were first held in memory, where one gap that never closed kept every later row.

## The carried load

A program appends one number to `carried.csv`: its flows' bytes within a period that two variables give. Rows of progress over time would need no such hint,
but one every 10 µs is 41 million rows for the reference. The price is that `traffic.measure` now shows in a guest's output, so the digest leaves that one file out.

Without a report the finished flows still bound the figure, and it is given if the bounds are within 1%. The earlier tenth let a figure be silently 10% off.
Streams keep their earlier rule, since they hold no repeats.

## Measured

The reference on 128 hosts and one core, with the release's guests, before and after in turns. The machine was busy, and the earlier build differed in a few other changes.

| Guest | CPU time after, over before | Median |
|---|---|---|
| `transport`, 8 ms | 1.91, 0.99, 0.77, 0.69, 0.83, 1.23, 1.00, 0.96, 0.77 | 0.96 |
| `tcp`, 4 ms | 1.15, 0.79, 0.82, 1.38, 1.05, 0.70 | 0.93 |

So no rise shows, but the noise would hide one of a few percent. No packet moved: `transport` has the digest that it had before, and `tcp` the release's.
The carried load of `tcp` went from 0.3963 to 0.3961.

| Test | Counted before | Read, and counted now |
|---|---|---|
| SCTP, a discarded rest | 5,889,504 | 3,309,132 |
| SCTP, unlisted parts | 99,116 | 88,980 |
| SCTP, stuck parts | 532,889 | 5 |
| MPTCP, a gap for good | 4,289,128 | 4,109,616 |

`src/` is 546 lines shorter, where 900 were hoped for: the meter, the waiting bytes and the worker's records came in place of the parsers. The port is 241 longer.

## What counts on Linux's stack

An arrival that the kernel drops is a row of `drops.csv.zst`, with [the model's reasons](../docs/network.md#drops-at-a-host), and is no goodput. Linux's other
causes, such as a socket filter, have the reason `discarded`. A packet is delivered once a socket has taken it, and so is a TCP segment that only repeats
what has come. That holds behind a tunnel too. A packet of which SCTP takes some chunks is delivered, and only those that reach the socket are goodput.
What a qdisc, a module or a locked socket's backlog keeps is goodput, at the time of its arrival, once a socket has taken it or the module has
used and freed it. A module of yours must give a reason, with `kfree_skb_reason`, for a buffer that it frees to count as dropped.

## When the carried load is known

What is **carried** comes from each host's [goodput](../docs/measure.md) within the period, whether or not its flows finish. ICMP is left out. If the run ends early with flows
unfinished, it is that up to the end. Goodput also holds a program's own headers and answers, and in any protocol but TCP, SCTP and reliable RDMA its repeats.
So a host's figure is at least the size of the flows that lay within the period, at most that of all that were under way in it, and between those:

| The host | Its figure | `carried_load` is null |
|---|---|---|
| [Reports its progress](../docs/own-transport.md#the-carried-load), as every bundled guest but `rdma` and `homa` does | What it reports | Never |
| Reports the whole run's bytes, as `homa` does | Its goodput, times the share that those had of it over the whole run | If that takes out over a tenth, and the period is not the whole run |
| Gets TCP, SCTP or reliable RDMA, and every program is given `{flows}` | Its goodput, times the share that its flows had of that over the whole run | If over a tenth could be headers and answers |
| Gets UDP or a module's protocol, or runs in an experiment with other programs | The same | If the finished flows leave over 1% in doubt |

## A player's datagrams

`minimal` under 2% loss showed 14.5 MB of goodput for a flow of 5 MB: the stack counted every datagram, so the more a transport wasted, the better it looked beside TCP.
Now the player reports its new bytes by ports and time, and each report is placed among what the stack saw come from those ports, from its own interval backward.

| Weighed, and not built | Why not |
|---|---|
| The player's rows as the table | A batch that is read late shows more than the link carries. `homa` would show each message in one interval. |
| Placing reports from the oldest bytes forward | Headers and repeats leave room in each interval, so the data drifts ever earlier. |
| Final rows while the run goes on | A report may come at any time. A bound on that would lose a slow player's bytes, or depend on epochs. With no rows at all, a live report lost its figure, so there is a draft until the end. It was up to 23% too low, and so is a file of its own: every row of `goodput.csv` is final. |
| Reporting the waste, and taking it off | It needs no owners, but a silent player's rows would look sound, and `homa` cannot count its waste. |
| Asking each arrival's socket for its program | Linux's port does not tell it. [The sockets' ports](bugs/unbound-client-has-no-goodput.md) stand in. |

## A silent player beside one that reports

With `rdma` beside `transport`, one report of two was no report, and the estimate for the whole host was in doubt by `transport`'s datagrams: the carried load was null.
Each program's rows are now kept apart. Where all players of datagrams have reported, their sum is added to the estimate for the streams alone.

## Messages that are not whole at the end

`homa` at first reported only whole messages, of up to 1 MB. With the real module, a lone endless flow had 11% too few bytes in a window of 1 ms, and a run that `stop` cut short showed 1.45 MB of the 5.35 that had come.
It now asks the module for the parts, once, at SIGTERM. It [no longer knows of a window](bugs/measuring-goodput-moves-flows.md). Asking at every step would move the flows throughout, and an estimate from the stack's bytes would bring the repeats back.

## A player's reports in full

Append the sum and a newline to `carried.csv` at exit or SIGTERM, as `minimal.c` does. The file has no header, and its rows add up.
Write a row even if it is 0: until each of a host's programs with `{flows}` has written one, the sum is only a lower bound.
On a host with several programs, the run copies what each wrote to `carried.by.N`, and marks by `datagrams.by.N` each player that opens a socket of another kind than TCP or SCTP, or an unreliable queue pair.
If those have all reported, the others need not: their bytes are estimated from the streams' goodput.

A program that cannot tell when its bytes arrive, such as `homa`, writes `run,` and all that came in the whole run. That is exact if the period covers the run.
Otherwise the period gets the same share of its goodput, and `carried_load` is null if that takes out over a tenth. Beside it, only a player over TCP or SCTP can report such a period.

A row counts in the interval of its time, up to what came from those ports in that interval. The rest counts in the intervals before, so reading late never shows more than the link carries.
Bytes that have come but cannot be read yet belong in a last row, at SIGTERM. `homa` asks its module for those, which takes a few calls' time.

For other programs, all that follows the UDP or IP header counts.

Traffic is a *burst* if its flows all start together, wait for each other, or ask more than their senders' links can carry. If a sender gets a flow while it is busy with an earlier one,
they must ask four times more.

For a player that reports only the whole run, as `homa` does, it is a tenth too.
