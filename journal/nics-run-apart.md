# A host's NICs run apart, and usual packets have no body

The RDMA NIC was over half of a training step: about 500 of 900 ns a packet on one core. A prototype was 2.6 to 3.1 times as fast with quicker switches.
It copied DCQCN's steps by hand, took all memory for zeros, and ran only on one thread, without sockets, faults, captures or checkpoints.

## Decisions

**The model changed only in its digest.** That of a host's arrivals is a sum, and each term has its time, NIC, sender and number, so it tells the order without depending on it.
Packets keep their numbers by host, and ties their draws. So flow times, link checksums and counters did not move, and the build before is a second oracle.
Numbering by NIC would spare the ranking of each slice's departures, which is 1.3% of the narrow step, and would change the audit's records.

**A NIC runs alone for a slice** of at most two bus delays, which is what one NIC needs to reach another through the host. A slice also ends at each command and each packet of the sockets, and that picosecond is done in order.
So only arrivals and NICs' own work tie within a slice, and the `Backlog` sorts what they tell. A packet inside a host has no lookahead. While one waits, and at the timers of such connections, everything is done in order.
A researcher's transport can reach any connection from any hook, so its host stays in order once it has a connection inside.

**A brief packet is one word.** Number, pair and path take 62 bits, which leaves four forms: the middle of a write with and without a wish for an acknowledgement, the middle of a read's response, and an acknowledgement.
The descriptor grew from 40 to 48 bytes. Captures, switches that read bytes, and recorded hosts get the packet spelled out. Between machines it sends no body.

- The first layout had 23 bits for the pair, and a form for sends. It gained nothing, because the player's receivers have the top bit set.
- An extended packet does not fit: NSCC's stamp alone takes the word. Those keep their frames.

**A law is fused by the linker, and not copied.** The four are C and the NIC is C++, so they are optimized together into one object, with the NIC's calls inlined in each hook.
Each call tests whether the packet is usual and otherwise goes on to the general code, so no hook is ever abandoned halfway. A sandboxed transport gets the same short calls through its guards.

- Compiling the laws as C++ would have put casts into the files that researchers copy.
- A loop in C, compiled behind each law, would have let a sandbox forge packets.
- Without `-fno-semantic-interposition`, a partial link silently inlines nothing.

The prototype tested DCQCN's conditions once for a whole batch, which needs a copy of the law. Here only what the NIC itself knows is tested once: a stream remembers how far its packets are usual, full, and retire nothing.
One fact of `law_hooks.h` is used outside it. Under `LAW_ROCE`, an unmarked packet that wants no acknowledgement is only accepted, so it needs no hook.

**Zeros are placed in runs.** Each packet's time is kept only while the host may still wake before it, so a program that looks or writes sees each packet at its time.

**The worker answers a fetch of sealed zeros, in the host's stead.** The host says that a range is sealed when it answers a fetch, and takes all such hints back at the first write, unmapping or deregistration.
The choice is made when the fetch falls due, and only if the host is not due first and no other bytes are on their way to it. To answer when the fetch is made would be wrong for a host that wakes in between.

`tests/rdma/shortcuts_test.cpp` and `tests/e2e/rdma/test_shortcuts.py` compare all this with the general path.

## Measurements

CPU from launch to exit on one core, in times as fast as abcc1e7c, on a busy machine and with three new seeds. Each build ran its own player.
For the first column each run had a core to itself. For the second both shared one, which repeats far better. On cores of their own the second's runs ranged from 0.79 to 1.20 for `rdma-rpcs`, and from 0.96 to 1.46 for polling.

| Case | NICs alone | With the quicker switches | Target |
|---|---|---|---|
| A sixteenth of the step on 512 NICs | 1.49, 1.22, 1.34 | 1.69, 1.83, 1.69 | 4 |
| That with NSCC, sprayed | 1.23, 1.50, 1.17 | 1.24, 1.28, 1.28 | 2.5 |
| The experts' all-to-all | 1.65, 1.73, 1.79 | 1.61, 1.71, 1.46 | 2.5 |
| `rdma` | 1.44, 1.60, 1.48 | 1.66, 1.55, 1.49 | 2.5 |
| `rdma-polling` | 1.42, 1.34, 1.40 | 1.48, 1.50, 1.45 | 2.5 |
| `rdma`, with DCQCN as an own transport | 1.33, 1.34, 1.21 | 1.34, 1.33, 1.29 | 1.8 |
| Web search over RDMA | 1.12, 1.64, 1.11 | 1.26, 1.24, 1.19 | 1.8 |
| `rdma-rpcs` | 1.08, 1.02, 1.18 | 1.11, 1.16, 1.13 | 1.5 |
| `rdma-fresh`, with flows of 50 MB | | 1.02, 1.02, 0.99 | 1.1 |

Equal runs differed by a third. The first two rows below are one run each. The others are one profile each, against the samples in the switches' main function, which it did not touch.

| Change, on top of those above | By itself | Kept |
|---|---|---|
| NICs apart, runs of zeros and sealed fetches, with frames and with calls that were not inlined | The narrow step 1.32 times as fast | Yes |
| Brief packets, and the calls inlined | 1.35 times more | Yes |
| A lone sender stays in its line; streams remember their oldest messages; minima by value; prefetching for later turns | The NIC's loop and hooks take 10% less, and half as much among experts | Yes |
| Departures written straight into their bundles, and the last flow's hash kept | About 10% less between NIC and fabric | Yes |
| No hook for a quiet packet; several turns in one loop | The NIC's loop and hooks take 14% less | Yes |
| One flat table of pairs | Their look-ups fell from 9.6% of `rdma-rpcs` to under 4% | Yes |
| Prefetching each arrival's pair three packets ahead, and not for a whole host at once | The NIC takes 20% more among experts | No |

## Why it falls short

With the old switches, the narrow step's profile is flat. The NIC's loop and hooks are 22%, its other parts and its prefetching 10%, the way between it and the fabric 10%, the switches 25%, and hosts with the kernel 24%.
A packet through the whole law is some hundreds of instructions, where the prototype's copy took 75 cycles. To come near that with each law written once, `law_hooks.h` would need hooks for a batch.

Among experts the cost is cache misses: a pair and its connection still lie in 13 lines. NSCC still writes, parses and hashes a frame for each packet.
A short flow is half its host, of which finding verbs objects is 6%. Polling spends 15% in the proofs of its loops, which did not change.

[The next page](idle-laws.md) takes these up.
