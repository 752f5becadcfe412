# Cheaper windows: probes, bodies, epochs and shapes

**Problem.** Splitting a run doubled its compute, fresh payloads cost 8 µs more for each that changed machine, and launches grew with the square of the workers.

**Method.** Profiles are of 512 hosts of the reference on four one-thread workers, on a busy Zen 5. Wall times there varied twofold, so a cost is given in hundredths of the hosts' own
time in the same run. The hosts became about 8% cheaper meanwhile, which understates the gains.

## Where a window went

| Core-ms | Reference, one worker | Split | Fresh, one worker | Split |
|---|---|---|---|---|
| Hosts | 2,705 | 4,222 | 1,597 | 2,651 |
| Bodies' codec and store | | 712 | | 754 |
| Cipher | | 81 | | 605 |
| Socket calls | | about 350 | | 1,213 |
| `malloc`, copies and the worker's page faults | | 458 | | 1,205 |
| All, with spinning | 5,463 | 11,256 | 3,875 | 12,001 |

So with reused payloads the largest cost of splitting is that hosts wake twice as often. A trace of every window showed that **the slowest partition is nearly always the same one**:
the mean of the longest compute was 2,867 µs, and 2,752 after averaging each partition over 16 windows, against a mean of 2,120. Only moving work can help that. The gaps between epochs were 20 to 31 ms.

## The changes, each alone

| Change | Before | After |
|---|---|---|
| Idle streams are not asked about, and beyond 64 workers only those that talk connect. Set-up of 160 workers on four cores, one run | 26.0 s | 7.4 s |
| Long literals come from a pool: `malloc`, with fresh payloads | 17 | 5.6 |
| A host whose bytes never repeat is searched one time in 16: `Dictionary::find` | 223 ms | 66 ms |
| The store is an index of pooled bodies, and a block has its leads first: bodies, with reused payloads | 17 to 18 | 13.4 |
| A thread reads all its streams through one buffer: receiving, with fresh payloads | 14 to 15 | 8 to 13 |
| Link audits in columns: the one segment of 4,096 hosts at 0.5% load | 271 kB | 194 kB |

- **Probes.** Each end of each connection made 16 system calls a second, and every long wait two more. That was half of the launch. An idle stream can only change when the kernel sends its probe, so it is
  asked again then. A grid is not dialled if the ring's time for a hop shows that it would lose.
- **Between epochs.** Each worker walked its hosts' page tables eight times, to estimate their memory. It now does so four times, and only when they have grown or shrunk by half, or after 100 epochs.
  On 16 workers the time outside windows fell from 108–123 µs a window to 93–97, in runs of a few epochs whose hosts still grow. The rest is not traced.
- **Chores** of all machines fall on the same beats of the calendar. The gain is not measured.
- **The store.** A third of the bodies lay in a second place, which had not been loaded early. The first index gained nothing, since the decoder then waited for its new buffer. The pool now loads eight buffers ahead.
  It costs memory: a worker keeps the most that it ever needed for bodies.

## On 32 quiet cores

6b5778f8 against f6cf2c1b, alternating, three runs each. Microseconds for a window of the second half, with seed 4417 and `--no-rebalance`. Each experiment had one digest.

| Case | Before | After | Medians |
|---|---|---|---|
| The reference, 3 ms, on 4 | 1,388; 1,328; 1,263 | 1,274; 1,319; 1,099 | 1.04, within the noise |
| On 16 | 1,688; 1,510; 1,452 | 1,474; 1,552; 1,406 | 1.02, within the noise |
| On 32 | 1,869; 1,812; 1,484 | 1,487; 1,583; 1,606 | 1.14, within the noise |
| Fresh, 1.2 ms, on 16 | 4,631; 4,457; 4,360 | 3,719; 4,051; 3,758 | **1.19** |
| The slice | 193; 130; 130 | 135; 232; 136 | None |
| Set-up on 512 workers, s | 7.9; 7.2; 6.9 | 4.5; 4.5; 4.7 | **1.6** |

**The slice's two bad runs had chosen a star and all to all.** With the shape fixed, tree, ring and grid took 140 to 154 µs, and all to all 217 to 254. Rounds timed at start-up were two to three times
slower than later ones, for a reason that is not traced, and lay so close together that the handicap of 20% a hop decided. It is meant for slow networks, and now applies only where the first shape's quickest round takes over a millisecond.
By that rule the logged timings choose a tree or a grid in all three runs of the slice. The change was not timed again.

## The roofline

A fresh body must pass the cipher twice (1.3 to 1.9 µs) and the kernel's TCP (2 to 3.8). Our own part was about 6 µs and is an estimated 4.5, its acknowledgement's body included: three copies into cold memory, codecs that wait for cold lines, and page faults
while the queues first fill. A repeated body costs about 0.3 µs, and touches about ten cold lines. A window of four hosts on each of four workers took 130 µs, of which 82 were the slowest's compute and 24 the kernel's UDP.

A busy link costs an epoch at least its 8-byte checksum, and now under 9.5 bytes if its wire is empty. Less needs audits that span epochs, and then a run that aborts could not give its links' totals.

## What failed

| Tried, with fresh payloads on 16 | µs, against 3,759; 3,679; 4,001 |
|---|---|
| Reading only while waiting for the round | 3,835; 4,013; 4,388. One thread then reads all. |
| Frames of 250 kB | 4,109; 4,208; 4,321. Sending costs a fifth less, but the round waits for the bytes. |
| Parking bodies | 3,897; 3,840; 4,234 |
| The pool and the index in small pages | 3,824; 3,856; 4,028 |

Huge pages for the dictionary cost more in faults than they saved. Huge pages for the whole heap were within the noise.
