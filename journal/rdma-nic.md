# The RDMA NIC runs in the worker

A prototype with the NIC inside the runtime cost 3 to 16 core-µs a packet, mostly in changes of process. The target was 1.3, and 2.5 with fresh bytes.
So the NIC runs on the engine's threads, and its host runs only for messages.

## Decisions

**It sits behind `HostPool`, and its packets are ordinary bodies.** The plan had an element of its own, 64-byte headers, and payloads that cross ahead of
their packets. That needs new cases in the exchange of bodies, checkpoints, captures and replay. A RoCE packet as a head of 192 bytes and a tail that points at
a shared page, or at zeros, needs none: the engine did not change. The price is a frame of 224 bytes for each packet in flight.

**Two clocks, a bus delay *d* apart.** The NICs run until *d* after the host is next due, and the host until *d* after that. For this to hold, sockets'
packets must take the bus too, so they leave *d* later than on a host without RDMA. The runtime's NIC still times them at the link's rate, and is held back with
pause frames when too many wait. So it did not change either.

**Placements wake nobody.** They wait in a list, where zeros that the host slept through are joined. How they are joined depends on horizons, which is why the
contract lets a placement change nothing but memory.

**Packets may be accepted in any order, but take effect in order.** Storing each on arrival needs an address in every header, and lets a late packet of one write
overwrite a later write. Holding early packets costs nothing for zeros, gives the same completion times, and lets one responder serve both formats.

**The NIC owns the cumulative acknowledgement.** It writes `delivered` into every reply and applies the peer's. A transport cannot complete what has not arrived,
so that needs no audit.

**Responses are a second connection.** In one stream with requests, a response could wait behind a send that the peer refuses until that very response comes.
In RoCE's format that connection acknowledges itself, so go-back-N paces responses without knowing of them. Real NICs have one rate for both.

**DCQCN is the NICs' variant,** with periodic checks for alpha and for cuts. Its defaults were written from memory of HPCC's ns-3 setting, and were later [compared
with that simulator](../docs/peers.md#rdma-transports), but not with hardware.

## Measurements

Whole runs of the `rdma` player on one thread, launch included, at 400 Gb/s and 1 µs a link with PFC and ECN. The machine's 32 cores had a load of 30 to 110,
and the same run differed by half, so these are upper bounds.

| Traffic | Core-µs a data packet |
|---|---|
| 128 hosts, 128 MiB to the next host | 0.76 |
| 512 hosts of 8 NICs on rails, 16 MiB on each to the next host | 1.02 |
| 1,024 hosts, 64 MiB to the next pod | 1.14; 1.6 to 1.7 under `perf` |
| The training step on 64 NICs | 1.12 to 1.29 |
| 1,024 hosts, 1 ms of web search at half load | 2.54, beside 3.33 for `transport` on sockets |
| The first with fresh bytes | 3.9 |

The NIC is 30 to 38% of a run without payloads. With fresh bytes the worker is half of the time; a byte is made, copied four times and checked, mostly out of the cache.
The next step there is to let packets point into the sender's block, which would spare one copy, but lets a guest change bytes in flight.

The worker holds 40 kB a NIC on the rails, fabric included. Permutations that leave megabytes queued at each port take 130 to 200 kB, which is about what the frames of those packets need.

| Change, with both builds at once on one core | CPU |
|---|---|
| Prefetching in six steps, each host a step behind the last; payloads in slabs of 16 pages, hashed while hot and placed by reference | −5% and −9% without payloads, −17% with |
| Choosing among a host's NICs without a branch, and listing departures field by field | −3% on the training step |

Prefetching gained less than the profile promised, because its largest entry was no ordinary miss. A connection had one timer for its pacing and its timeout, so each
paced packet left a dead entry for the distant timeout in the heap. With two timers, `pop_timer` fell from 7% of a permutation to 1%.

## Fresh bytes and short flows, a second time

`bench/run.py`, once each, with a load of 60 to 85 on the machine: `rdma` 0.99 core-µs a data packet, `rdma-polling` 0.87, `training-256` 1.38, `rdma-fresh` 5.0, and `rdma-rpcs` 39 a flow.

Six bare passes over as much cold memory, 256 kB at a time, took 1.0 to 1.35 µs a page there. So the floor for fresh bytes is about 2.2, and 2.5 leaves almost nothing for doing it a packet at a time.
The profile is flat. With flows of 120 MB, the rings' first page faults are 11%, the player 15%, the runtime 11%, the worker's copies and hash 14%, and misses on slabs, their counts and frames 12%.

| Change, with the builds at once on one core | CPU | Kept |
|---|---|---|
| Joining a sleeping host's placements of fresh bytes | −2.5% and −2.1% | Yes |
| Writing slabs past the cache | −2.1% and −1.3% more | No: too little for its code, and small runs read them while they are still cached |
| Huge pages for registered memory, against those faults | +41% and +34%, with flows of 60 MB. The cause was not sought. | No |
| Finding a pair that changes state among the recent ones | None, on short flows | No |

A short flow is a third the player and libibverbs, a third the worker and a sixth the runtime. The largest entries, 14% together, are the look-ups of pairs among the thousands that linger.

The formula by which `test_a_capture_is_roce` checks each ICRC also gives the ICRC of a CNP from a ConnectX-4 Lx, which Scapy's tests publish.

## A third time, on the training step

The ring of a pod (1,024 NICs, one switch on most paths) spent 60% of its CPU in the NIC, against an estimated floor of 100 ns a packet. The profile by instruction showed stalls, not work:

- Frames were 256 bytes apart and a packet of zeros touches one line, so those lines had a quarter of each cache's sets.
- Prefetching went through all arrivals four times. It skipped repeats of the last sender, which eight interleaved NICs never have.
- Structs were built on the stack and read back wider, before the stores had landed.
- GCC's generic tuning clears anything over 80 bytes with `rep stos`, three times a packet.

Each row is against the one before, with both builds at once on one core, from launch to exit. No digest moved.

| Change | Ring | 128 hosts, one NIC | Kept |
|---|---|---|---|
| Frames 192 bytes apart; a list of addressees; arrivals field by field; no division for whole packets' goodput | −8% | −8% | Yes |
| Flattening a packet's way | −4% | −6% | Yes |
| `-mtune=skylake`; placements and goodput without temporaries; no search for the next NIC after most arrivals | −6% | −5% | Yes |
| Batches of hosts cut at 256 or 768 arrivals, to stay in the second-level cache | −2%, and none | | No |
| Foreign bodies hashed by host and not by NIC, so that consecutive ones share a line | None, between two workers | | No |
| A verbs context remembers the last object of each kind | | None, on short flows | No |

With the same guest, and others' changes of the day included, 1.5 ms of the ring takes 26% less CPU than before, the 128 hosts 26% less, and the pipeline's transfers, which are mostly switches, 13% less.
A packet from another worker had its 4 kB compared with zeros, which was 2.9% of the samples. A host's run now remembers the one tail that they share.

The guests parsed each row of their lists five times, at 0.4 µs. A plainer reader of numbers and two passes fewer took a cut of the whole step at 200 µs from 43 to 33 core-seconds. That is the guests' gain, and not the emulator's.

**Fresh bytes stay far from 2.5 core-µs.** A byte still makes five cold passes: into the sender's ring, into a slab, out of it, into the receiver's ring, and the check. Recycled slabs in huge pages, and fewer counts of
references, took 12 to 14% off the user time. Clearing those pages gave up to two thirds of that back in a run of six million packets, which leaves 3 to 7%. Waking a receiver at 900 kB and not 256 gained 1%, and was dropped.

**Against htsim** (native, link-time optimized, jemalloc), on the same 1,887 web-search flows over 1,024 hosts with NSCC, three alternating busy runs gave 11.6, 8.4 and 6.8 times, where the target is 15. These changes did not move that.
A run with a twenty-fifth of the traffic takes about half as long, mostly in the kernel, for the hosts' first page faults and their files.

**Polling** under web search on eight NICs cost 1.57 times, with `perf` on the polling run alone. Its profile is flat: the largest entries, finding objects and the proofs' steps, are under 3% each.

## Left as it is

- A checkpoint holds a NIC's live payloads in its host's image, not in the `PageStore`, so they are saved again each time.
- A repeated page is shared only with the page before it. Between workers the dictionary finds other repeats by comparing them.
- In the extended format, a requester whose read was acknowledged waits for ever if the responder then vanishes.
