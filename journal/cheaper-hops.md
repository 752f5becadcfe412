# What a hop costs, and why it is not 9 ns

**Problem.** Switches and their agenda are a quarter to a half of the one-core RDMA cases. A [prototype's](busy-ports.md) hop takes 9 ns, and ours five times that. No digest may move.

Two builds shared one core of a busy Xeon (2.55 GHz) under `perf`, with seed 4242. A figure is a part's samples for each 1,000 outside the fabric and the groups' runs. Equal code repeated within about 5%, and within 15% in the smallest parts. Each pair had one digest.

## Where it goes

| `training-narrow` with all-reduces of 20 MB | Before | After | What it does for each packet |
|---|---|---|---|
| The agenda, for hosts too | 92 | 92 | Finds the element, and copies 48 bytes |
| Dealing | 126 | 110 | The receiver's checksum, the route, the TTL and the port's pile |
| Sorting | 31 | 28 | |
| The timetable | 90 | 92 | Priorities, the queue's peak, and whether anything might be marked |
| Sending | 61 | 60 | The sender's checksum, and 48 bytes again |
| For each switch and port | 61 | 59 | Prefetches, turns and queues |
| The hosts' ends of links | 130 | 120 | |

That is 47 ns a hop, or 120 cycles, and now 45. By the listings a hop is about 230 instructions. This core shares its slots with another thread, and 32 `nop`s take it 8 cycles, so a hop runs at half of the most that it could.

**So 9 ns would be under 50 instructions here, and the two checksums and one copy take that many.** The prototype's hashes have 32 bits, its packets 16 bytes, and it has no priorities, peaks, marks or pauses. The first would move every path and weaken the audit.
With our descriptors and hashes, and nothing else at all, the floor is about a quarter of today's hop. The checksums have a seventh of a hop's samples, so **an audit that cost nothing would gain that run 4%.**

## Each change by itself

| Change | Its part, before and after | |
|---|---|---|
| No path is drawn for a packet that goes down | Dealing: 126, 108; in `rdma` 229, 206 | Kept |
| A NIC keeps its flows' hashes. Its host had kept two for all eight NICs. | Hosts' ends: 126, 118 | Kept |
| Piles are ranked by their exact times, and a tie shows in the ranks' sum | Sorting: 34, 27; in `rdma` 140, 113 | Kept |
| The tree's routes hold again once a fault is over, and only a loss or a lower rate takes a link off the quick path | With a tenth of the core links down for 200 µs in each ms: a hop 138, 111 ns; the run −7% | Kept |
| A loop of half the instructions for a batch of one priority, found while dealing (33792725) | The timetable 89, 76, but dealing 12 more; the reference's hops +4% | Dropped |
| That, found port by port (9075e616) | The timetable 90, 93 | Dropped |
| Copies in 32 bytes | The agenda 95, 90; sending 57, 55 | Dropped: 0.4% of the run |
| No prefetch of empty queues, or of tallies for a few arrivals | On 1,024 hosts 108, 96, and dealing 62, 68 | Dropped |

Together the first three take 3 to 5% off a hop, and 2% off `rdma` and `training-narrow`. The reference's hop is as it was, within the noise.

I had expected 30%, from counting the inner loops. But a port has some 10 to 30 packets in a step, and its fixed costs and the mispredicted end of each pass over them stay, however short the loop.
Reading bundles in place, link by link, was not built: in the pipeline a link has five to eight packets in a step, and by estimate that pays only from ten.

## Left alone

- With replies of 2 MB to small requests, shared buffers come near their thresholds, and ports that must run together are 18% of the run.
- While routing does avoid a link, every switch still looks each route up in a list.
