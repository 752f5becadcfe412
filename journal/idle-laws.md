# The NIC stands in for an idle law

**Problem.** After [its NICs ran apart](nics-run-apart.md), a packet of DCQCN still took 924 instructions in the NIC, counted on a ring of bare NICs without a fabric.
No function stood out: 290 for each packet sent were in the fused hook, and the rest in turns, timers and tests of what is seldom true. A pair and its connection lay in 13 cache lines.

## Options

| Option | Outcome |
|---|---|
| Leaner hooks and turns, and no hook for a quiet packet that wants an acknowledgement | Built first: 792 instructions. The guess had been 240. |
| A hook for a batch of sends, in `law_hooks.h` | Not built. In a ring an acknowledgement comes or leaves after every second packet, so batches have two packets unless the hook also plays the cable. A sandbox's output would have to be checked packet by packet, and flows that take turns gain nothing. |
| **The law says how long it is idle, and the NIC plays the hooks meanwhile** | Chosen: 426 instructions, and 461 for paced flows |

## The decision

A law sets `send_idle_until`, and its `send` is not called before then, on any path. That is one line of `dcqcn.c`. Any hook of the flow ends the idle time. At first a hook had to do that itself, and a copy with a new `ack` or `loss` hook silently kept its old rate. A law over RoCE that has no `ack` hook and sets no window then has no effect until that time or a CNP.
What its hooks do meanwhile is the same for every law, so `nic_steady.cpp` does it, with the functions of `pacer.h`. No law is copied, and one in the sandbox gains as much as the built-in one. Five lines of go-back-N are stated twice.

A steady sender's pacer moves into three cache lines of its stream, and goes back before any hook. A quiet receiver touches two lines, and its packets are tested, counted and stored as a run.
Whatever the loop does not know ends it, in the state that the general path would have.

The model did not change. 260 drawn experiments, with all four transports, loss, outages, slow links and two workers, gave the digests, flow times and end times of 66127a4c.
`tests/rdma/dozing_law.c` feeds all that it is shown into its rate, path and log, and `test_shortcuts.py` compares it with the general path.

## What each change gains

Each is CPU time against the row above, with both builds sharing a core, which makes caches colder. The second table's method, with warm caches, gave the third to fifth rows together only 0.97 to 1.04.

| Change | Narrow step | Experts | `rdma` | Sprayed | Kept |
|---|---|---|---|---|---|
| Leaner hooks; hot fields together; a paced flow's timer outside the heap; only a bit for an early packet of zeros | 1.05 | 1.12 | 1.09 | 1.07 | Yes |
| Steady senders and runs of quiet packets | 1.09 | 1.05 | 1.03 | | Yes |
| No look at a body to see whether it may be trimmed; a short reader for usual frames; hosts remember sealed memory and recent objects | 1.10 | 1.06 | 1.07 | 1.14 | Yes |
| A lone sender stays in its line while it waits for its pace | 544 instructions became 461 | | | | Yes |
| Prefetching for commands, and by the form of an arrival | 1.01 | 1.06 | | 1.01 | Yes |
| No slices for a host's only NIC, with warm caches | | | 1.02 to 1.06 | | Yes |
| Batches of hosts limited to 256 or 1,024 arrivals | 0.98 | 1.01 | 1.02 | 1.00 | No |
| Huge pages for the whole heap, by malloc's tunable | 1.00 | 1.00 | 1.02 | | No |
| No prefetching on up to 128 hosts, with warm caches: web search 1.03 to 1.08, and `rdma-rpcs` 0.96 | | | 0.91 to 1.00 | | No |

## Against the targets

CPU from launch to exit, in times as fast as abcc1e7c, with three new seeds and each build's own player. The two runs took turns of 0.1 to 0.2 s on one core of a busy Zen 5.
Run one after the other, the same ratios ranged from 1.2 to 2.5 for polling, and from 0.84 to 1.33 for `rdma-rpcs`.

| Case | Target | Before | Now | The NIC and its way to the fabric | If those cost nothing |
|---|---|---|---|---|---|
| The narrow step | 4 | 1.73 to 1.81 | 2.37, 2.12, 2.12 | 39% | 3.4 |
| Sprayed NSCC | 2.5 | | 1.56, 1.58, 1.60 | 53% | 3.4 |
| The experts | 2.5 | 1.78 | 2.11, 2.47, 2.14 | 30% | 3.0 |
| `rdma` | 2.5 | 1.64 to 1.68 | 1.97, 1.98, 1.95 | 34% | 3.0 |
| `rdma-polling` | 2.5 | | 1.74, 1.81, 1.73 | 25% | 2.3 |
| `rdma` with each build's `dcqcn.c` as an own transport | 1.8 | | **2.30, 2.17, 2.11** | | |
| That with the older file in both, whose `send` is never idle | 1.8 | | 1.47, 1.57, 1.56 | 35%, and 14% in the sandbox | |
| Web search, 50 ms | 1.8 | 1.19 to 1.25 | 1.27, 1.27, 1.39 | 37% | 2.0 |
| Web search, 5 ms, which takes 0.4 s | 1.8 | | 1.42, 1.07, 1.26 | | |
| `rdma-rpcs` | 1.5 | | 1.16, 1.15, 1.21 | 20% | 1.45 |
| `rdma-fresh` | 1.1 | | 1.10, 1.08, 1.09 | | |

An earlier sitting, before the only NIC lost its slices, gave the narrow step 1.98 to 2.03. The pipeline's first 5 ms on 2,048 NICs are 1.16 to 1.22 times as fast as in 66127a4c.

## The floors

The shares are from one sampled profile each.

- **The narrow step cannot reach 4 by its NICs.** Switches and their agenda take 24%, the player and runtime 15%, and the kernel 13%.
- **Nor can polling reach 2.5.** The runtime, which proves the loop anew after each completion, takes 20%, and switches 32%.
- **Nor `rdma-rpcs` 1.5.** The player takes 36%, the runtime 17% and the kernel 12%.
- The experts and `rdma` would need a NIC at half of its present cost, and web search one at a fifth. At 100 Gb/s a NIC has only a few packets in a visit, so entering the loop and prefetching count as much as the packets.
- **NSCC has the most room.** Its law hears of every packet and acknowledgement, so it is never idle, and takes 1,776 instructions a packet.
  Its frames stay: with its stamp a data packet needs 128 bits, and a descriptor has about 108. A stamp of 32 bits would be wrong for a packet that waits 4.3 ms.

## Copies are not idle unless they ask

A copy of `dcqcn.c` whose `send` counted bytes, and which kept the line that idles it, gave wrong numbers with no sign. So that line is now compiled only for the built-in law, or if the copy defines a name.

## What an own law may do while idle

This was the rule before the hook `refresh`.

A law with `LAW_ROCE`, no `ack` hook and no window runs about 1.4 times as fast if it sets `send_idle_until`, since the NIC then needs no hook. A copy of `dcqcn.c` does so if it begins with `#define DCQCN_SEND_IDLES`.
Its `send` then misses most packets. So it must not count or log them, and the rate must not depend on a new timer, on what is in flight, or on other flows. The digests with and without that line must be equal.

[A hook for timers](rdma-on-one-core.md#copies-of-dcqcn) has since replaced that name.
