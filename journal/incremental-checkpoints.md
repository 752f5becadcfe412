# Incremental checkpoints

**Problem.** A checkpoint encoded and compressed each host's whole image, and a restore decoded it again into a list of steps and then
a file in memory. One guest with 500 MB made its worker 2,484 MB large. Every checkpoint also wrote and copied everything, changed or not.

## What is in one

Two checkpoints of 1,024 of the reference's hosts, 3 ms apart, taken apart page by page. In kB a host:

| | Plain | Compressed, page by page | Changed | Changed and compressed |
|---|---|---|---|---|
| The block | 69 | 20 | 38 | 13 |
| Anonymous memory | 71 | 25 | 52 | 21 |
| Written pages of files | 32 | 8 | 7 | 2 |
| The switches' queues | | 52, as one frame an element | all | |

We had expected most pages to stand still. Only 45% do, so for the reference finding the changed ones is worth less than half. The
surprise was the last row: over half of the file was packets' bodies, nearly all of them copies of a few tails of each sender. Each element
compressed its own, so each had its own copies. A fifth of the pause went to reading `/proc/PID/maps` again for every host of a pack.

## Finding what has changed

| Way | For | Against |
|---|---|---|
| Soft-dirty bits | No hashing | Not in every kernel, this one included. The worker writes into blocks too |
| Write protection by `userfaultfd` | Likewise | A fault for the first write to each page, which is over half of them; a descriptor in each guest; nothing for bodies |
| `fork`, and save the child at leisure | The shortest pause | The same faults and a copy each, and blocks are shared memory, which a fork does not freeze |
| **Know each page by a 128-bit hash** | One way for memory and bodies, on any kernel. Finds equal pages across elements | Reads and hashes every resident page |

Only the last was built. It also needs nothing from whoever maps memory: Linux's stack, which came the same day, worked unchanged.

## Files

New pages are compressed in bundles of 256 kB, which go into one file for each part of each checkpoint. A part's index names the files that it needs.
No file changes, so a copy fetches those that it lacks, and pruning removes those that no part names.

- A file is given up when under a quarter of it is live, or after 32 checkpoints. At a half, the reference would never have been incremental:
  its first file is 45% live, and so would be each rewrite of it.
- A checkpoint builds on the last only if the coordinator says that it is kept. Otherwise a prune could take a file from under it.
- The two kept checkpoints share files only where another disk has a copy. [Otherwise they stand apart](bugs/shared-page-spoils-both-checkpoints.md).

A restore first fetches and checks all that it needs, so that a bad or unreachable holder is passed over before any host exists. Beyond the limit of
memory, bundles from elsewhere go to a scratch file. A new process gets its pages over a socket, while the worker still unpacks the next.

## What it gained

Pause and bytes written for 1,024 hosts on 8 quiet cores, one run each, in the first milliseconds. The machine's memory was shared with other work.

| | One worker | Four |
|---|---|---|
| Before | 75 MB; 224 and 267 ms | 229 ms |
| Hosts' pages by content, and one listing for each pack | 57 MB; 291 ms for the first, then 127 | 91 MB; 128 to 149 ms |
| And the tails in switches | 20 MB; 234 ms for the first, then 138 | 80 MB; 136 and 195 ms |

Four workers still wrote 80 MB because the bodies between machines were stored whole and not even compressed. They now go the same way. With that, and
each shared tail hashed once for an element, on a separate machine of 8 cores, two runs each of four to six checkpoints half a second apart:

| | One worker | Four |
|---|---|---|
| Before | 88 and 93 MB; 128 to 197 ms | 141 and 149 MB; 147 to 208 ms |
| Now | 32 and 31 MB; 63 to 90 ms | 29 MB; 61 to 111 ms |

| One guest with 500 MB of random bytes | Before | Now |
|---|---|---|
| The worker's peak | 2,484 MB | 77 MB |
| The first pause, on a busy machine | 6.2 s | 1.8 s |

## What stays in the pause

Reading, hashing and compressing, on all cores. Writing, syncing and copying follow beside the run. Compressing there too would shorten the pause by about a
quarter, by the profile, but would hold three times the memory, and one background thread delays every window that its core is part of: the same
work would then cost all cores' time. That was argued, not built.

**A wrong step.** Bundles beyond the limit of memory were first written as everything else is, waiting for the device after every 4 MB, and under the
lock that all threads need. With Linux's stack, 1,024 hosts give 918 MB, and the pause was 6.6 s. They now go to the page cache, half the limit at a
time, while the other threads go on, and it is 3.4 s for 876 MB (one run each). That is still dear: nearly all of it is read and compressed in a first checkpoint, and no later one was timed.

The first checkpoint's cost used to be guessed from the time to start the hosts. That had become short, and says nothing of what programs then
allocate: 1,024 QUIC hosts paused for 13 s after 4 s of work. It is now guessed from the workers' memory.

## The simulation

Toy elements now have pages that change always, sometimes and never, with a limit of memory of a few hundred bytes drawn at each start, and faults damage page
files too. Each restore must give back exactly the pages of that instant. In 6,000 schedules it found one thing: a restore can now need room on the disk, so
`resume` is refused if a worker's is full. Such a worker could not have committed an epoch either.

## Copies, spacing and sizes in full

| | |
|---|---|
| Copies | Three, if the run has as many state folders. Spares count, unless the run is short of workers. They go to other machines where possible, a half and a quarter of the way round the partitions, since neighbours are often lost together. A run on one machine has its second with another run's worker; or else with the coordinator, in `committed/`, unless that would leave it under 1 GB free. With `--local` there is one copy. |
| Spacing | By their measured cost: under 2% of the run where they are then at most 3 s apart, and otherwise under 4%. The first goes by an estimate, so a short run's share may be higher |
| After failures | They come closer, whatever their share: every √(2 × cost × *T*) − cost, and at least twice in *T*, where *T* is the mean time at work between the last three failures. Epochs shorten to match, down to 0.1 s. *T* grows again in a calm. A replay also ends in a checkpoint, unless it was quicker than one |
| Memory | About 100 MB for each worker, 50 kB for each host and 2% of what the guests hold, to save or to restore. A larger checkpoint is written during the pause. |
| Disk | A changed page is written once, or twice if it lasts and the workers have only one state folder. A checkpoint, with the earlier pages that it needs, takes at most about four times its own size. |
