# RDMA on one core: pollers, short flows and the floors

**Problem.** [After idle laws](idle-laws.md), seven targets against abcc1e7c were still missed. This is what was tried next, and what stands in the way.

All figures are CPU time from launch to exit, on a busy Xeon (Emerald Rapids) without hardware counters. Compared runs took turns of 0.1 to 0.2 s on one core, each build with its own player. Equal builds gave 0.96 to 1.05, and within 2% on runs of over 4 s.
No digest moved.

## Pollers

The plan was to keep proofs, which the last profile had put at 20%. But here `rdma-polling` spent half its time in the guest and the runtime, and was slower than abcc1e7c. It made ten million real calls.

**Each stored packet ended the proof.** At 400 Gb/s one lands every 82 ns, and a round lasts 110. So no proof of a busy receiver came through, and the pause between tries grew to 8,192 polls.
A proof watches all the memory that its loop uses, and a skip already sleeps through other stores. Now a proof goes on through them too. Why the earlier sitting did not show this is not known.

**Proofs are kept** for loops that poll for completions, as [they were](real-pollers.md) for event loops. That needed three things:

- The NIC's watch is laid over all the words of a kept round, before its one real round.
- The hash of a round's calls counts empty polls, and calls that are answered without their handlers.
- A round of libibverbs begins deep in a call, with its callers' registers on the stack. So a word that is only moved, and ends where it began, may differ from wait to wait.

Under web search kept proofs gain nothing. `ibv_poll_cq` calls `malloc`, and our guess is that each new connection moves the heap, which is a true input. A proof of 691 steps, at about 110 ns each, is then made for each wait, and the runtime takes 45%.

**The first test of all this was vacuous.** Its memory was not aligned as a region's address must be, so no packet was sent. Three checks were removed in turn, and it passed each time. Each removal now fails a case of `test_waits_for_completions.py`.

## Copies of DCQCN

A copy was slow unless it defined a name, since a `send` that idles had silently missed packets. The fault was in the hook: DCQCN has timers, and nothing to do for each packet.
They now run in `refresh`, and a `send` that is added sees every packet. `review` could not serve, since it ends a flow's wait and so would move results.

## What each change gains

| Change | Gain, by itself | Kept |
|---|---|---|
| A proof goes on while packets land | `rdma-polling` 2.02 and 2.08; polling under web search 1.11 | Yes |
| Kept proofs | 1.21 more; under web search 0.94 | Yes |
| Fewer proofs for keeping, where none was of use | None | Yes: it bounds their memory |
| `refresh` | An own transport rose from 1.51 to 2.32 to 2.44 times abcc1e7c, with the row below | Yes |
| Commands and pieces without the heap; no map for a path that never branches; a prefetch for a chosen number | `rdma-rpcs` 1.09, storage 1.04 | Yes |
| Waits sorted by digits, and a join that remembers its count | The experts 1.05, with the row above | Yes |
| A short way for usual extended packets and acknowledgements; `popcnt` and BMI | NSCC, HPCC and Swift 1.04 each. The guess had been 1.09. | Yes |
| Huge pages for the worker's heap, by malloc's tunable | The narrow step 0.96, in runs one after the other | No |

The last four that were kept were built together, and are told apart only by the cases that they touch.
An all-to-all's 31 flows each wait for the same 31, and one node could join those. That was not built: it changes which of two equal times is named as the cause.

GCC 12 crashed as it flattened the changed code. Turning off its cloning of functions helped for one version of the source only. One partition ends it, and takes 17 s longer.

## Against the targets

Times as fast as abcc1e7c, with a5a20876 and the seeds 27551, 61417 and 83009. The shares are of one sampled profile each. *NIC* includes its way to the fabric, *switches* the engine, and *hosts* are the player, the runtime and the real kernel.

| Case | Target | Result | NIC | Switches | Hosts | If the NIC cost nothing |
|---|---|---|---|---|---|---|
| The narrow step | 4 | 2.37, 2.40, 2.38 | 36% | 39% | 19% | 3.7 |
| Sprayed NSCC | 2.5 | 1.56, 1.61, 1.58 | 51% | 35% | 10% | 3.2 |
| The experts | 2.5 | 2.32, 2.30, 2.34 | 29% | 23% | 31% | 3.3 |
| `rdma` | 2.5 | 2.10, 2.09, 2.16 | 27% | 57% | 10% | 2.9 |
| `rdma-polling` | 2.5 | 2.28, 2.30, 2.26 | 25% | 54% | 15% | 3.0 |
| `rdma` with each build's `dcqcn.c` as an own transport, once that is compiled | 1.8 | **2.32, 2.36, 2.44** | | | | |
| Web search, 50 ms | 1.8 | 1.38, 1.35, 1.37 | 36% | 39% | 18% | 2.1 |
| `rdma-rpcs` | 1.5 | 1.20, 1.22, 1.23 | 23% | 2% | 64% | 1.6 |

Nothing was tuned to these, which ran once each, on 128 hosts but for the last:

| Case | Gain | Its largest cost, in an earlier profile |
|---|---|---|
| Requests of 4 kB with replies of 2 MB, at 400 Gb/s | 1.26 | Switches whose ports must run together, 18% |
| Writes of 64 kB, with incasts | 1.17 | Hosts, 46% |
| Web search while a tenth of the core links flap | 1.35 | Routing around them, 13% |
| Web search with polling, on 32 hosts | 1.06 | Proofs |

## What stands in the way

- **The narrow step** cannot reach 4 by its NICs. It would need NICs, switches and hosts all at 0.6 of their cost. Its hosts wake for the completions that the player asks for.
- **NSCC** would need its NIC at 0.28. That has no hot spot: no line has over 1.4% of the samples. A packet is two hooks, and the law must see both, so it cannot be played in runs as DCQCN is.
- **`rdma` and polling** are mostly switches. Polling is within 15% of sleeping, so it has little left of its own. The two need the NIC at 0.43 and 0.65, or switches at 0.73 and 0.84.
- **The experts** lack 7%. Making their waits and ideal times takes 8%, and missing the cache for 31 connections of each NIC most of the NIC's share.
- **Web search** needs the NIC at a third. Flows interleave at a receiver, so runs of quiet packets are short.
- **`rdma-rpcs`** needs 19% less, and the player and libibverbs alone are 36%. The largest entry of ours is 3.5%: misses in the table of the thousands of pairs that linger.
