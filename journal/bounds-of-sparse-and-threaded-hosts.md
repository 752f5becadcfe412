# The bounds on a sparse service, on threads, on pollers and on MPI's memory

Each of these had missed its target, or had never been profiled. The cases are those of `bench/programs.py`, on one core of a busy virtual machine on Emerald Rapids, side by side with abcc1e7c. Times are core-seconds.

## A service at low load: 1.7 times

| Median of three | Release | Model 13 | Now | Gain | The real kernel's share | Gain if that were free |
|---|---|---|---|---|---|---|
| The model's stack | 16.3 | 16.5 | 14.7 | 1.11 | 33% | 1.66 |
| Linux's | 36.0 | 33.3 | 28.8 | 1.25 | 26% | 1.68 |

Nearly every activation has one host, and two switches of process. A bare round trip by a futex and an eventfd takes 4.7 µs with one other process, 6.1 with 16, and 9.0 with 512.
The first run has some 880,000, so the real kernel's 4.9 s are that floor. The rest is flat: the engine 39%, the runtime 20% and the guest 5%. On Linux's stack, that stack has 42%.
**So on one core the target is out of reach even with no switches.** On five busy cores the gains in wall time were 1.11 and 1.13, in single runs. There the runs took about twice the CPU time.

A pack used to read the port of each of its 32 hosts to find the one that was due, with a cold TLB. The doorbell's word now has a bit for each. By profiles that is 3.5% of the first run.
Packs of 64 gained 2% more, and packs of 8 lost 14%.

## Threads on counted cores: 1.5 times the release's time

| One run each | Release | Now | Ratio | With a handler of notes that took no time |
|---|---|---|---|---|
| Two threads sort | 0.39 | 3.57 | 9.2 | 3.6 |
| A pipeline of rings | 0.17 | 0.83 | 4.9 | 2.4 |
| A token ring | 0.69 | 1.23 | 1.8 | 1.7 |

The last column is from profiles. These ratios are worse than [on Zen 5](noted-accesses.md), which were of wall time. The release does not order memory, and so is wrong for such programs.
Of the sort, running its translated code twice takes 0.61 s, and only entering and leaving the notes 0.55. **So the trial and the real run alone exceed the target.**

A filter of the words that a trial has just used (81583f76) gained 1.13 on the sort and nothing on the others, so it was left out. Only a scheme that sees no single access could come near,
such as a protection key for each thread's private pages. The rings share theirs, so it would serve the sort alone. It was not built.

## Pollers

| Program | Cost |
|---|---|
| `dpdk-testpmd`, idle for 1.1 virtual s | None that shows beside its start of 3 s: the loop is skipped |
| That, echoing 10,000 datagrams of a Python client | 170 µs for each, with the client |
| eRPC (de83dab3) over datagrams, idle | 22 core-s a virtual second |
| That, built without pacing | None that shows: skipped |
| eRPC, 4,000 calls of 27 µs in a closed loop | About 20 core-s for each host and virtual second, with pacing or without |

eRPC's pacer moves a timing wheel on every 0.5 µs, and writes another of its slots each time. That is real work on memory, and no proof about a loop's registers can leave it out.
Its idle run is 27% translated code, 43% the runtime, which grants instructions at each `rdtsc` and poll, and 30% switches and the worker, since a host with RDMA that is awake runs about once a microsecond.
Even with all but its own code gone, it would cost 6 core-s a virtual second.

## Open MPI's start: 0.4 of the memory

A rank of 32, after `MPI_Init` and a barrier, has 77 MB: 63.7 of shared memory, 9.5 of private, 1.4 of page tables and 2.6 in the worker. **Only 0.34 MB of the first are not zero bytes.**

| If we kept | MB | Share |
|---|---|---|
| No page of zeros | 66.5 | 0.86 |
| And one copy of the pages that are equal on any ranks | 34.0 | 0.44 |
| Only the bytes that are not zero | 13.8 | 0.18 |

So no scheme of whole pages reaches the target. Packing, as for [a kernel's boot pages](linux-hosts-at-their-bound.md), would. But these pages are UCX's registered buffers in System V segments. Several processes and the NIC
reach them by different addresses, and 13,000 of them would each need a real mapping as they came back. That was not built.
I guessed that the pages of zeros came from our own checksums of mapped files, and giving those back changed nothing. UCX writes 4.2 MB of them itself.
