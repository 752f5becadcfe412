# The serial work behind millions of flows

**Problem.** On 32 cores `rpcs` takes 7.5 s, of which [only 4.5 s are parallel work](shorter-host-paths.md). One thread packs each epoch, and another unpacks it and derives its rows.
Both run beside the traffic, so their sum is not what the run loses. It loses whatever they have left when the traffic ends: the last epoch, and any backlog.

## How it was measured

A small program replayed the seven epochs of one run of `rpcs`, with seed 913 and 5.1 million flows, through the old and the new libraries in turn. The epochs were about as long in virtual time as those of 32 cores.
It had four cores of a machine with twice as much work as cores.

| Seconds, three times in turn | The calling thread's CPU, before | After | Wall, before | After |
|---|---|---|---|---|
| Packing, in frames of 2 MiB and with room reserved | 0.83, 1.11, 1.08 | 0.39, 0.43, 0.38 | 0.83, 1.13, 1.13 | 0.45, 0.47, 0.42 |
| Unpacking those side by side | 0.31, 0.39, 0.37 | 0.22, 0.25, 0.26 | 0.31, 0.39, 0.39 | 0.25, 0.29, 0.29 |
| Counting the flows without making them | 0.34, 0.37, 0.39 | 0.07, 0.15, 0.14 | 0.34, 0.38, 0.41 | 0.07, 0.15, 0.14 |
| Deriving their rows in four steps | 1.85, 2.62, 2.66 | 1.34, 1.22, 1.22 | 1.88, 2.71, 2.82 | 1.89, 1.74, 1.64 |
| The last sync of 288 MB, if each 8 MiB were sent early | | | 0.16, 0.13, 0.07 | 0.01, 0.01, 0.00 |

The segments are no larger. The steps cost CPU time: deriving took 3.3 to 3.6 s on all threads, against 2.3 to 3.1, and unpacking 0.1 s more. One of the other eight syncs with early sending took 0.14 s.
`verify` had one pass over flows.csv that was always serial, of 0.40 to 0.45 s. It is now 0.12 s on each of four threads, which gains no wall time on four cores.

## Three steps were too few

Every figure must stay as it was, and many depend on the flows' order, down to the last bits of a mean. So the flows are not shared out. Steps with separate state take them in order, a batch apart.

I first had three: drawing, counting and writing. By the profile, counting was a third of the thread's time. But the thread still took 1.7 to 2.0 s, and the wall time was 1.8 to 2.5.
Most samples in `Loads::add` and `largest_before` lie just after their reads of a host's figures, so the batches probably push those out of the cache. Ideal times were half of counting, and became a step of their own.
Counting stays on the calling thread for the same reason, which was not timed by itself. Nor was flushing the hosts' files beside the closing tables, which can save at most those tables' 0.1 to 0.3 s.

## On 32 cores

With these changes `rpcs` took 6.83, 6.61 and 6.61 s from launch to verified on an idle machine, with seed 3391. One profile gave this, and `verify` took 0.45 s more.

| Seconds | Phase | Idle cores |
|---|---|---|
| 0 to 0.45 | Eight threads each draw all flows, and the hosts are made | 24 to 30 |
| 0.45 to 0.95 | Hosts are given their lists | 14 to 17, then 5 |
| 0.95 to 4.6 | Traffic, with one checkpoint | 0 or 1, but at epochs' ends |
| 4.6 to 5.4 | Guests die, and the last epochs are packed and derived | 10, then 23 to 29 |
| 5.4 to 6.1 | Hosts' folders are completed and flushed | 19 to 27 |

| Tried, and not kept | Result |
|---|---|
| All hosts' folders are written in every epoch (73b11306, as are the next three) | 6.66, 6.76, 6.38 s |
| Four threads write them, not sixteen | 6.69, 6.62, 6.70 s |
| No checkpoint | 6.72, 6.38, 6.36 s |
| Epochs of 0.3 s | 6.85, 6.40, 6.22 s |
| A host's next flows are prefetched before its reports are read | `Traffic::find` fell from 2.1 to 0.3% of the CPU time, but the misses moved, and the gain was 0.6% (four busy cores, side by side) |

## What is left

- Percentiles take about 0.3 s on one thread in all. The mean of all sizes is summed in the order that `nth_element` leaves, so another method would change its last bits.
- A run of 4,096 hosts with 20 µs of traffic took 3.1 s on those four cores, once. Guests died in 0.3 s, the hosts' folders were made in 0.45, and the tables and syncs took 0.5. The folders begin only once the guests are gone, though they need not.
- That run's launch had 0.2 s of serial CPU time on three threads, with a flat profile. It is unchanged.
- **Daily's cuts by work** do not seem to come from its traffic. I spread each flow's bytes evenly over its time, for 20 ms with seed 1. In 80 periods of 250 µs a rack reached the tuner's limit, 1.5 times a thread's share, once, and never twice running.
  In periods of 500 µs none did. So the tuner probably reacts to slow cores, or to groups of two racks. [The rule has changed since](cuts-by-work.md).

## The end of a training step

A step's first flow by id finishes last, so nearly all 4.65 million rows fell due after the last epoch. To time that cheaply, the step ran on all 16,384 NICs with sizes of a few kB, on eight threads beside a load of 20.

| | c4d16ccd | Now |
|---|---|---|
| From the guests' end to the exit, by one profile each | 3.8 s | 1.4 s |
| `verify`, alternating | 3.46, 3.87, 3.22 s | 1.87, 2.17, 1.93 s |

Drawing the flows with their waits, their ideal times, and each job's use of the hosts' links were two thirds of the thread's time, and none depends on the run. The first two now run a batch ahead on two threads (`FlowFeed`),
and the links are booked in 13 shares. They went in together. The tables are the same, byte for byte. `verify` reads `flows.csv` ahead on other threads, finds an awaited flow by its place, and checks links side by side. `job_flows.csv` is still read on one.

Later the loads and slowdowns, and the booking of links, each got a thread beside that one, and numbers a plainer parser. `verify` then took 1.64, 1.61 and 1.81 s against 3.36, 3.28 and 2.30, in turn on a busy machine.
Huge pages for its 400 MB of flows took all the gain back, since clearing them cost 1.2 s. The booking thread now makes the next pages.

Having the workers make the rows was not built. A flow's ideal time and critical path follow those that it waits for, on any worker, so that needs an exchange for each link of a chain, or every worker would walk all flows.

## The end of 65,536 hosts

They leave 262,000 files and folders, which took 19 s: 10 to make, 1 to look at again, and 8 to sync. A bare program needs 2.7 to 3.1 s for the folders, 1.5 to 2.2 for the files, and 3.6 to 9 for one `syncfs`, on the same busy disk.

Sixteen threads kept 1.2 cores busy, since each new folder locks `hosts/` against every look-up. One thread now makes the folders first. Over 40,000 files are synced with their file system, and looked at side by side.
Together that took 7.5 s, once. Less needs fewer files.

Later a new file took 8 calls for 15, the sync began before the closing tables, and those read the hosts' files side by side. Beside a load of 60 to 100 the end took 11 s against 13.5, once each, of which 4.5 s waited for the disk.
In the first commit, syncing the program took 2 s, because Linux visits all 65,536 mappings of each page that it writes out. A worker now starts that before any host maps it, and the profile no longer shows it.

A third of the coordinator's set-up was a copy of a program's list of hosts for each host.

## A sweep's copies

Each run's `committed/files/` has hard links to the sweep's pinned copies, where the modes allow. 100 runs of 16 hosts take 38 MB, of which the hosts' small files are over half. Links keep every run's folder whole by itself.
A folder of blobs that the runs refer to would not. The price is that one damaged block is damage to all runs, as `verify` then says. Starting those 100 again took 2.2 s under a profiler, most of it auditing them for the report.
Runs that read the same files are now compared with today's once, and small ones are audited side by side: 1.5, 1.7 and 1.8 s against 2.6, 2.9 and 3.2, in turn on a busy machine. A pool of threads for that hung where the user's limit on processes refused some of them.
If all 16 hosts report a flow, each further run takes 418 kB, half of it their 64 files and folders. So 2,000 would take 0.84 GB.

## What the tree lacks

Deriving rows in four steps is only in f92a4793.
