# Launching and restoring a thousand workers

**Problem.** The reference on 1,000 one-thread workers of one machine took 24 s to launch and 17 s to restore. Earlier work had halved the launch.

## Where the time went

`perf` with call graphs, on 256 workers and four cores of a busy machine. A launch took 128 ms of CPU for each worker, and a recovery up to its first window 62.

| Step | Share of a launch | Of a recovery | Change |
|---|---|---|---|
| Timing the exchange | 25% | 18% | A restore keeps the whole choice, parking too. More than 64 workers on one machine take a tree. |
| Dialling, with 13% for TLS | 20% | 21% | Rings' and grids' peers are no longer dialled only to be timed. |
| Huge pages, and the forks that ask for them | 9% | 10% | None for a worker with under 32 hosts |
| Hashing the program's file | 5% | | A local worker runs the coordinator's very file, and is told its hash. |
| Topology and layout | 4% | 4% | None |
| Reading every other worker's status, to remove dead ones' clocks | 3%, growing with the square | | One cheap call for each |
| Reading control groups | 3% | 2% | Only the hierarchies that can set a limit |
| Forking the coordinator | 1%, on one thread | | `vfork` |
| A pin for every host's argument, in every briefing | 1% | 1% | Only programs' pins |
| Sorting the unwind tables | | 28% of what the other changes left | The linker's index |

The last was a surprise. A static program sorts all its unwind tables at its first exception, and a worker's first is the one that ends its first incarnation.
Gathering 256 workers fell from 2.1 s to 0.5. Until the first epoch, the coordinator also looked at all workers after every single event; it now takes all that has come first.

The changes were timed in two groups, with 1,024 hosts so that a worker has as many as among 1,000. These are single runs.

| Seconds | Launch of 200 | Launch of 256 | Gather | Restore |
|---|---|---|---|---|
| Before | 7.7 | | | |
| All but the hash, the control groups and the unwind tables | 2.8 | 4.6 | 2.1 | 2.3 |
| All | | 3.5 | 0.5 | 1.8 |

**Why a tree.** With fixed shapes, 100 µs on 200 workers took 29 core-seconds as a tree of three hops, 35 with five, 44 as a ring and 47 as a grid. The timing had chosen the first too,
as it did [earlier](exchanging-windows.md) for 256 and 1,000. Separate machines are still timed, so their launch does not get that part of the gain.

## On 32 quiet cores

a9c5d1cd alternated with b8686d2 three times on an EPYC of family 25, with the release's guest: `bench/many_workers.py cut whole -- --local 1000 --threads 1 --set seed=51877`.
Other tenants slowed the third pair. Every cut verified, with one worker's digest. The whole reference was stopped after its recovery.

| Seconds | b8686d2 | a9c5d1cd | Gain, by medians |
|---|---|---|---|
| 700 µs: launch | 24.8, 18.7, 21.3 | 2.9, 3.1, 3.8 | **6.9** |
| Restore | 18.9, 14.2, 16.8 | 0.83, 0.83, 1.21 | **20** |
| From the kill to new progress | 24.3, 19.5, 21.3 | 7.2, 7.4, 7.5 | 2.9 |
| The run | 65, 52, 58 | 21, 25, 31 | 2.4 |
| The whole reference: launch | 23.9, 23.4, 31.8 | 4.5, 5.0, 5.7 | **4.8** |
| Restore | 20.2, 22.6, 25.8 | 0.84, 0.98, 1.24 | **23** |
| From the kill to new progress | 24.5, 27.1, 30.5 | 5.8, 6.5, 7.0 | 4.2 |

The gain is the whole round's, of which earlier work had given 2.1 for the launch. **Some of the restore has only moved.** With nothing to replay, the first new commit came 3.3 s after it, against 1.3 s.
The first windows now set up the datagram paths, which the timing used to do, and translate the guests again; their shares were not measured.

A second reader found that the first version never reported its choice of parking, so every restore switched that off.

## The coordinator with 32,768 hosts

It had used 0.7 of a core [on separate machines](sixteen-machines.md). Here, from the 23rd epoch on, it took 0.11 core-seconds an epoch: a quarter for the hosts' files, a quarter to unpack and merge segments,
and a tenth to store them. Creating and flushing all the hosts' folders took about 17 core-seconds more, once. They are made over the first 16 epochs, which is probably what those short runs saw. Nothing was changed.

## Not built

- **Keeping connections through a recovery.** Dialling is now about half of a restore. Both ends would have to agree where the old incarnation's frames end.
- **A cheaper handshake.** X25519 is a third of it, and OpenSSL's look-ups much of the rest. Only a handshake of our own would avoid those, and [we gave that up](encrypting-packets.md).
- **Dialling neighbours on first use.** It would move the cost into the first windows, and save none.
- Each worker still copies the runtime twice, which is 7% of a launch, and draws the gap before every flow of the run.

## What stands between 2.4 and five times

A profile of one restore of 256 workers, on four busy cores of an Intel machine, had 5.5 core-seconds:

| Share | Step |
|---|---|
| 39% | TLS, of which X25519 is half |
| About 8% | Allocation and strings, probably most of it OpenSSL's |
| 7% | TCP's handshakes |
| The rest | Hosts, the layout, page faults and waking |

So if dialling cost nothing, 2.4 would become 5.2, and nothing less than keeping the connections reaches five. **That was not built.** Both ends must skip to the same frame of a stream that either may have left in the middle, whose peer may have changed its partition.
It would save half a second of a recovery that takes six on one machine, and less on separate ones, where each has cores for its own handshakes. A key agreement without X25519 would gain a fifth, and give up forward secrecy.

The same profile showed the coordinator asking every worker whether it could hold a copy of each part, at each checkpoint and each roll call. Workers that share one disk are no longer asked: its thread takes 0.04 s from a kill to the restore of 256, for 0.39. That grew with the square.
