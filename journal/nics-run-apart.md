# A host's NICs run apart, and usual packets have no body

The RDMA NIC was over half of a training step: about 500 of 900 ns a packet on one core. A prototype was 2.6 to 3.1 times as fast with quicker switches.
It copied DCQCN's steps by hand, took all memory for zeros, and ran only on one thread, without sockets, faults, captures or checkpoints.

## Decisions

**The model changed only in its digest.** That of a host's arrivals is a sum, and each term has its time, NIC, sender and number, so it tells the order without depending on it.
Packets keep their numbers by host, and ties their draws. So flow times, link checksums and counters are those of the release, which is a second oracle.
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
