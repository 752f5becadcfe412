# Following the worker's profile on 32 cores

**Problem.** Against release 0.2.0, the reference gained 1.44 times, daily 1.50, `hpcc` 1.71 and opaque only 1.06, with 0.7 GB more memory.
*Quiet* figures are from an idle 32-core EPYC of family 25, with seed 7741. *Busy* ones are from 512 hosts on four cores of a loaded one of family 26, with seed 4417.
The guests were the release's, and no change moved a digest.

## The profile

Quiet, in ns a data packet, one run each.

| | Opaque, 5 ms: release | Before this work | `hpcc`, 2 ms | Daily, 20 ms on 16 cores |
|---|---|---|---|---|
| Guests and runtime | 3,738 | 3,809 | 5,710 | 1,024 |
| – guests' own code | 1,334 | 1,799 | | |
| Worker and coordinator | 2,023 | 2,412 | 5,044 | 802 |
| – staging and hashing | 680 | 794 | 418 | 67 |
| Kernel | 2,641 | 1,203 | 1,549 | 348 |
| Spinning | 155 | 191 | 655 | 813 |
| Idle | 1,325 | 1,955 | 4,057 | 421 |

So opaque saved 1.4 µs of hand-offs, and gave most of it back in translated code, one checkpoint and idle cores. **Its 0.7 GB are that checkpoint,** which the release's cut was too short for.
Without it the run took 8.8 s and 3.9 GB, against 9.6 and 4.9.

**Opaque's roofline.** A fresh packet is generated, streamed to the pool (170 ns), read from memory into staging (790), copied to the guest (210) and checked. The guest's two passes take about 800 (busy).
Staging's 64 lines take as long as four trips to memory, so it is probably bound by the misses that a core can have open. That is about 2 µs on top of the reference's 3.6, and the target allows 5.1 for both.

## What each change gained

| Change | By itself |
|---|---|
| An extension's bytes lie in its slot, slots in huge pages, and free ones with their thread | `hpcc`: the worker's share 36.9% to 33.9%, so −4.6% CPU (busy) |
| Ports with telemetry are booked like plain ones; with the next row | 33.9% to 31.0%. Both rows, side by side with the old build: −8.9% CPU. |
| Pointers are sorted, once for an element, and a port's bookings are sent in one loop | `fabric_bench`: 474 to 411 instructions a hop, and −4 to −5% time; −5 to −7% with PFC. No change showed in the reference. |
| Only a hot stage is cut by work, and only for a group with a quarter of a thread's work | See below |
| A checkpoint's bundles beyond the limit are written as they come | The worker's growth with fresh payloads: 1.0 GB (quiet) before, 0.5 (four cores) after |
| Segments leave out unchanged hosts | An almost idle epoch of 16,384 hosts: 84 kB to 2.3 kB |
| Hosts close their epoch side by side | It took 10 ms on one thread for 4,096 (busy). Not timed since. |

**Cuts by work.** I had logged regroupings only for daily. But of 24 quiet runs of 2.5 ms of opaque, meant to compare prefetches, the seven that never cut by work took 2.12 to 2.34 s, and the other
seventeen 2.37 to 2.76. One hot group of any stage had all stages cut anew, for good, and the hosts' new groups went through their packs. The log did not say which stage was hot.

## What failed

The variants are in fd7c560d. Each ran three times, quiet.

| Staging of fresh payloads | CPU, s |
|---|---|
| As it was | 74.4, 69.7, 71.7 |
| 256-bit AES, which the rest also have | 70.1, 74.4, 73.5 |
| No prefetch of the next body | 67.5, 72.2, 71.7, none of them with a cut by work |
| `prefetchnta`; `prefetcht2` | 75.0, 73.4, 73.6; 73.1, 77.3, 71.0 |
| Also `prefetchw` of the staging area | 76.4, 71.5, 71.9 |
| Waves of 256 kB | 75.5, 74.6, 65.7 |

A quarter of daily's cores spin. I took that for uneven loads that single moves cannot mend, but swaps gained nothing.

| 10 ms of daily | Wall, s |
|---|---|
| As it was | 1.78, 2.01, 1.99 |
| Sixteen pauses for each reading of the clock, which the rest also have | 1.72, 2.02, 1.99 |
| The busiest thread swaps a group of hosts for a lighter one | 1.92, 1.88, 2.06 |
| That, with groups of half a rack and a group for each ToR | 1.88, 2.10, 2.04 |
| That, with 20 rack units | 1.87, 1.91, 2.05 |
| A thread's two groups lie far apart | 1.75, 1.87, 1.91 |
| Idle threads take hosts after half the wait | 1.70, 1.95, 1.90 |

## Rack units for small experiments

With tasks that slept for a modelled cost, rack units took 28% less time for daily, though they had gained nothing above. That model has no wake-ups, so I tried a longer spin too. Quiet, wall s:

| | 10 ms of daily | 4 ms of the reference with 1,024 hosts, on 32 cores |
|---|---|---|
| As it was | 1.82, 1.93, 1.80 | 1.28, 1.25, 1.25 |
| Spinning for 1 ms, not 0.1 | 1.61, 1.79, 1.67 | |
| Rack units from one rack a thread on | 1.80, 1.76, 2.22 | 1.05, 1.00, 1.03 |
| **Both** | 1.59, 1.59, 1.73 | 0.92, 0.90, 0.93 |

The timed spin had the sixteen pauses, which were not kept. Daily still had its hosts cut by work in five of six runs with rack units, which ends those.
Without either change, opaque took 10.0, 9.7 and 9.5 s in 4.5 GB, against the release's 10.7, 10.5 and 9.9 in 4.2. So the fix for cuts by work showed no gain there.

The spin's cost was measured later, with daily's network on four cores of a busy machine. Other runs had claimed those cores, so the build was changed to spin for 1 ms regardless. Three alternating runs each:

| | Wall s, 0.1 ms | Wall s, 1 ms | CPU s, 0.1 ms | CPU s, 1 ms |
|---|---|---|---|---|
| 0.1% load | 2.40, 2.57, 2.67 | 1.85, 1.83, 1.91 | 2.95, 3.10, 3.05 | 3.20, 3.42, 3.38 |
| 0.05% load, paced at 20 | 2.40, 2.47, 2.63 | 2.41, 2.44, 2.67 | 1.50, 1.67, 1.80 | 1.59, 1.72, 2.00 |
| 0.2% load, paced at 100 | 2.78, 2.63, 2.58 | 2.64, 2.59, 2.62 | 1.75, 1.32, 1.33 | 1.85, 1.58, 1.55 |
| Two busy runs on the same cores | 2.20, 2.39, 2.32 | 2.45, 2.19, 2.34 | 6.57, 6.34, 6.99 | 6.51, 5.82, 7.00 |

So it stays. A spinning thread yields, so an idle machine may show more CPU time than this. Split runs have their own spin, which did not change.
With PFC, 80 hosts in five racks on those cores took 2.07, 2.21 and 2.20 s with a pack for each rack, and 2.38, 3.01 and 2.94 without.

## Not built

- **Hashing a repeated tail once.** Its chain of AES rounds is 2.9% of the reference (busy). It would change every digest, and replaying an earlier release's run must reproduce its digests, so both hashes would stay.
- **Switches at twice the speed.** A hop is bound by instructions, and not by branches, of which it mispredicts about one. Routing takes 78, sorting 27, booking 84, sending 58 and the agenda 37. The three hashes among them are fixed by stored results.
  Switches are 11% of the reference.
- **Smaller busy segments.** At full load 16,384 hosts write 3.0 MB an epoch, which scales to some 40 GB an hour for 65,536. A busy link has up to three checksums, and one follows from the others only if the audit holds. Longer epochs are the remedy.
- **The ends of a short run.** On 32 cores the launch leaves most cores idle for 0.4 s, the last flows for 0.4 to 1 s, and the end for 0.7 to 1.1 s. The end is freeing blocks, making hosts' folders under one
  lock of the kernel's, and flushing them.
