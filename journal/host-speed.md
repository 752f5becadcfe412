# Following the profile of translated hosts

**Problem.** With the translator the reference took 3.5 to 4.5 core-µs a packet, against a target of 2.3, or half the release's time.
[The roofline](packet-cost.md) is 1.65.

## How things were measured

512 hosts ran on four cores of a busy Zen 5 virtual machine, which is the reference's density, with release 0.2.0's guests and no checkpoints. Builds took turns on those
cores every 0.1 s, and their CPU times were compared. Three copies of one build then differed by up to 1.7%, while whole runs of it took from 10 to 15 s. Every variant
of a case had one digest. Instructions were counted by single-stepping a pack.

## What each change gained

| Change | CPU time, by itself |
|---|---|
| **Prefetching a batch's arrivals and departures, which the compiler had deleted** | −7.7%, one round |
| `prefetchw` for transmit buffers, and no failed store forwarding in `sendmmsg` | −0.9%: the wait moved to the next such load |
| **Telemetry**, as below | `hpcc` −29%, one round |
| **The socket and two entries of the translator's directory in a host's footprint** | −3.6%, −2.8%, −3.5% |
| Checks of guests' pointers by two bytes, copies that keep their place in registers, unrolled copying and hashing | −1.6% together, which is within the noise |
| **Keeping RDMA, further NICs and the run's end out of flattened calls** | −3.5%, −5.5%, which only undid what those features had cost |
| Message headers, the first transmit buffers, more stack and more of the directory in the footprint | −2.0%, −2.1%, −1.9%; other cases −0.7% to −2.6% |
| **Two packs for each thread of a small experiment**, as below | Daily −16% and −10% in two sittings; its wall time −26% and −19% |

**The compiler deleted prefetches again.** GCC drops a call to a function that only prefetches, and since the supervisor became one unit it could see three of those.
The sign was a function missing from the profile, next to a load that took 3%. `base/prefetch.hpp` now has them as volatile assembly.

**Flattening follows a virtual call that has one target.** One line in the scheduler thus copied 230 kB of the verbs into every sleep, and its frame grew to 8 kB, which
moved the stack out of the footprint. `test_hot_code.py` now limits the size and the frames of the runtime's hot code.

**Telemetry** was a fifth of `hpcc`. Each hop missed on the extension and then on its bytes, a packet's 4 kB were copied three more times, and each packet took two
locks that all threads shared. Now the engine prefetches both levels ahead of each element, only the head is rewritten, and each thread keeps its own free slots.

## What failed

| Variant | Result |
|---|---|
| Ports and near pools in huge pages, as a bound for any denser layout | The runtime −7% and the worker nothing, in one pair of profiles. Zeroing 1.25 MB a host made the run 10% dearer. |
| Prefetching the next host's lines while one runs | −0.7%, +1.8% |
| No failed forwarding on a packet's TOS, or in a socket's queue | −0.6%, −1.6%; not kept |

I had expected 7% from fewer instructions. A data packet took about 3,800 in the runtime and 1,250 in the guest, and a check of a pointer 20 to 26 of them. But time goes
to misses, and removing one wait mostly uncovers the next.

**Wider horizons were not built.** Another rack can reach a host in 8 µs, and a rack-mate in 4. Any guest may send at any wake, at a priority that overtakes all that is queued,
so no queue promises more. Only undoing a guest's work would.

## Small experiments

10 ms of daily on 16 quiet cores, in seconds of wall time. The variants are in b860f4a3.

| Groups of hosts | Wall | Core-µs a packet, median |
|---|---|---|
| Release 0.2.0 | 3.0, 2.7, 2.8 | 3.99 |
| One of 20 hosts for each thread, as it was | 2.7, 2.4, 2.7 | 3.46 |
| The same with 4, or 16, groups in a stage of switches | 3.0, 2.5, 2.7; 2.7, 2.4, 2.8 | 3.48; 3.54 |
| The same, never cut anew by work | 2.4, 2.1, 2.1 | 3.07 |
| **Two of 10** | 2.2, 2.0, 1.8 | 2.90 |
| Three of 7 | 2.5, 2.1, 2.0 | 3.09 |
| Twenty rack units | 2.8, 2.5, 2.5 | 2.23 |

With one group a thread, chance alone makes some group look hot, and new cuts probably cost so much because they go through packs. With two, whole packs move instead.
Rack units use the least CPU but were no faster, so they might suit a sweep that shares its cores.

A second sitting, with seed 9234 on an AMD EPYC of family 25, also halved the hosts (85ab21c4):

| Groups of hosts | 320 hosts | 160 hosts |
|---|---|---|
| Release 0.2.0 | 2.9, 2.9, 2.9 | 2.2, 2.3, 2.2 |
| One for each thread | 2.7, 2.6, 2.5 | **2.0, 2.5, 2.2** |
| The same, hot only at twice the usual threshold | | 2.0, 1.9, 1.9 |
| Two | **2.0, 2.3, 2.1** | 2.3, 2.2, 2.3 |
| Two, with that threshold | 2.3, 2.0, 2.1 | 2.1, 2.2, 2.1 |

So a thread gets two packs only from 16 hosts on, and **with ten hosts a thread the run is no faster than the release's**. The higher threshold was not kept, since it was not tried
on real hot spots (`bench/hot_spots.py`).

## Against release 0.2.0

| Case | 32 quiet cores, wall s: release | Now | Gain | Four busy cores: gain in CPU time | Target |
|---|---|---|---|---|---|
| The reference, 10 ms | 13.7, 13.5, 12.4 | 10.4, 9.2, 8.7 | 1.47 | 1.92, 1.76, 1.93 | 2 |
| TCP, 10 ms | 23.5, 21.8, 19.9 | 16.7, 15.0, 14.1 | 1.45 | 1.71 | 1.8 |
| Daily, 10 ms on 16 cores | 3.0, 2.7, 2.8 | 2.2, 2.0, 1.8 | 1.4 | 1.56 | 2 |
| `hpcc` with telemetry and PFC | | | | 1.91 | 2.5 |
| `rpcs` | | | | 1.72 | 2 |
| Opaque | | | | 1.51 | 1.6 |

The 32-core runs are from `bench/run.py --seed 8123`, without `verify` and before the last 2% of the footprint. There the reference took 3.63 core-µs a packet against 5.57,
and TCP 4.8 GB. The four-core runs are 2 to 6 ms long. TCP's digest is not the release's, and was the same before and after these changes. No target is met. [A profile of the full machine](full-machine.md) followed.

What remains is flat: translated code 19%, the runtime 35%, the worker 32% and the kernel 13%, of which hand-offs are 5 and much of the rest is the start and the end.
A third of translated code's time is in thirty loads, from the guest's heap and data and from the translator's maps.
