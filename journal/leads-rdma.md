# The leads on RDMA and the baselines

| Lead | Verdict |
|---|---|
| `rdma --priority 7` starves acknowledgements | [Fixed](bugs/top-priority-starves-its-replies.md) |
| Below one packet, Swift's increase differs from htsim's | [Fixed](bugs/swift-ignores-its-increase-below-a-packet.md) |
| A `cnp` hook without `LAW_ROCE` is accepted | [Fixed](bugs/cnp-hook-is-never-called.md) |
| A `trim.size` that cuts `ndp`'s header is accepted | [Fixed](bugs/ndp-ignores-headers-that-are-cut.md) |
| `max_msg_sz` is 1 GiB | [Fixed](bugs/port-tells-half-its-message-size.md) |
| The rules for `nic_log`'s names are on no page | The manual has them. |
| `ibv_query_qp` gives the first packet numbers for ever | [Fixed](bugs/query-gives-the-first-packet-numbers.md) |
| Posting until `ENOMEM` overflows the completion queue | By reading, as in Linux's `rdmavt`, whose device ours poses as: a request's place is free once it completes, polled or not. |
| An NSCC incast of 500 at 10 Gb/s finishes no flow | The law's: no window is below a packet, and so many trimmed headers fill the link. With 100 kB each, 470 flows took nine times too long, and 30 ran out of retries, of which the summary warns. htsim had finished 51 after twice the time that all need, with 133 repeats for each new packet. |
| NSCC over paths of unequal latency takes 1.76 times | By reading, the law's: htsim's `update_base_rtt` also holds the window to 1.5 of the least round trip. |
| One idle far host slows a short flow under the NIC's `hpcc` | Repeated, with 55 for about 1. All flows take the network's longest round trip, as the manual says and as ns-3's script sets with `GLOBAL_T`. `round_trip` gives another. |
| `transport` keeps credit for flows behind a slow link | Repeated: a longer local flow had 2.6. It grants to the shortest flows, up to `--overcommit`, on Homa's assumption that only the last link is full. Left. |
| NSCC has 256 rows of `goodput.csv` | As the manual says; `goodput_by: pair` joins them. |
| Timeouts of whole milliseconds lock onto a flapping link | Repeated: with an outage every 1 ms, an `sctp` flow had not ended after 3 s, and with one every 1.037 ms it had a slowdown of 41. That follows from exact clocks and an exact period. Left. |
| An unreached cool-down moves DCTCP's tail | Not repeated in one try: 20 and 40 ms gave the same figures. |
| `sctp` on Linux drops packets in an all-to-all | [A bug, since fixed](bugs/sctp-overflows-its-socket-on-linux.md) |

## `sctp` at half load

Its drops and slowdown rose when [its buffers grew](bugs/sctp-slows-when-both-ways-are-busy.md) from 1.25 to 4 round trips. That is the protocol's: the small buffers were a window which kept it from filling any queue.
These are drops and mean slowdowns on 16 hosts, with Hadoop's sizes for 5 ms:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `sctp` | 3,674; 21.3 | 1,968; 12.5 | 3,052; 17.4 |
| With the library's limit on bursts | 2,362; 15.7 | 1,991; 16.0 | 2,193; 16.6 |
| With that and the small buffers | 624; 11.9 | | |
| `tcp` with Reno and a connection for each flow | 2,995; 8.4 | 2,435; 7.4 | 2,782; 8.0 |

So it drops about what Reno does. We first suspected the limit on bursts, which changes less than the seed does. The library repeats about twice what is lost:
in a capture it sent two of five chunks a third time, one round trip after the second.

The converse settles it: Reno with 0.3.0's small window drops as little as `sctp` did then. These runs had four racks of four hosts, and count the flows below 100 kB that took over 1 ms:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `sctp` of 0.3.0 | 466; 10.2; 6 | 227; 9.6; 11 | 385; 9.7; 4 |
| Reno with a `buffer` of 280 kB | 307; 6.3; 10 | 254; 4.8; 2 | 143; 4.6; 1 |
| `sctp` with [a send buffer of 4 MB, since undone](bugs/sctp-shares-follow-its-buffers.md) | 3,022; 24.8; 57 | 2,141; 18.6; 50 | 3,482; 23.3; 59 |
| Reno | 3,010; 8.6; 28 | 2,378; 8.9; 37 | 2,918; 9.6; 40 |
| Reno with `sctp`'s least timeout of 2 ms, and no tail probes | 2,859; 11.6; 30 | 2,335; 13.4; 39 | 2,977; 12.1; 36 |

`sctp`'s median slowdown is 6 to 7 with either window. The mean rises by the short flows that wait for a timeout.

## Latecomers over sprayed cables of unequal lengths

[The rule for a flow's base round trip](bugs/swift-collapses-on-its-next-flowlet.md) seemed to make `nscc` with `paths: 1` unfair, and Swift lossy. Release 0.3.0 does both where all cables are long.
Two flows cross two sprayed paths, and a third joins after 0.9 ms. These are their Gb/s and the drops, for the first of four like seeds:

| | Cables of 1 and 50 µs, 0.3.0 | The same, now | Both of 50 µs, 0.3.0 |
|---|---|---|---|
| `nscc`, 8 to 12 ms | 18, 18, 18; 0 | 9, 8, 81; 1,138 | 6, 6, 86; 360 |
| `nscc`, 96 to 100 ms | | 28, 37, 33; 1,138 | 32, 31, 35; 360 |
| `swift`, 16 to 20 ms | 6, 6, 85; 0 | 32, 33, 32; 766 | 33, 33, 33; 124 |
| `swift`, 96 to 100 ms | | 33, 33, 32; 766 | 32, 32, 33; 124 |

The even shares of 0.3.0 were those of a window that was too small: a lone `nscc` flow got 19 Gb/s too, and now gets 98. The law converges slowly over 200 µs, and the drops end early. Nothing was changed.

## Seeded verbs

`tests/e2e/rdma/test_upheavals.py` passed with the seeds 3 to 502, under each of the four transports. On 0.3.0, all eight runs of the seeds 1 and 2 fail.
