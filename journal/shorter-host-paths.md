# Fewer instructions and walks in hosts

**Problem.** Guests and their runtime were 56% of the reference's CPU time on [a full machine](full-machine.md), and `rpcs` had never been profiled.
I hoped for one large cost. **There is none.** What follows takes a few per cent each, and meets no target by itself.

## How things were measured

512 hosts ran on four cores of a busy Zen 5 virtual machine, with release 0.2.0's guests, seed 77 and no checkpoints. Builds took turns every 0.1 s under `perf`, whose
samples in translated code got the guest's symbols through the table of sites. The worker's samples, which should not have changed, differed by up to 4% between builds, and
once by 9%. So **figures under 3% show little**. Each is of one round. Every variant of a case had one digest. Instructions were counted by single-stepping a pack 1.5 million times.

## Where it went

| Before, for a data packet | Reference | `hpcc` | TCP | `rpcs` |
|---|---|---|---|---|
| Translated code, ns | 660 | 1,690 | 430 | 15,990 |
| The runtime, ns | 1,230 | 2,360 | 2,490 | 5,240 |
| Instructions of both | 5,700 | 15,500 | 8,000 | 58,000 |
| The runtime's share of those | 75% | 63% | 85% | 18% |
| Calls | 2.7 | 9.5 | 4.3 | 10 |
| Activations | 0.17 | | 0.22 | |

**The roofline.** Warm code ran at about two instructions a cycle, at 2.8 GHz. At that rate the reference's instructions take 1,020 of its 1,890 ns. With links eight times as long, and
so that many fewer wakes, it took 1,390. So no scheme of horizons or prefetches can gain more than a quarter of the hosts' time. The calls are the guest's own, and each must be
answered at its own instant. No function but the sending of a datagram has a tenth of the instructions.

**The prototype did nothing that we do not.** It reached half the release's cost on one to eight cores, where [we take 0.52 to 0.57](host-speed.md). It never ran on a full machine.

## What each change gained

"Narrow" runs had the runtime's use of AVX-512 turned off, as on the CPU of the published figures.

| Change | Gain by itself |
|---|---|
| The stack pointer is trusted at labels, and a call goes on without a lookup | Translated code: the reference 0, `hpcc` −3%, TCP −8%, `rpcs` −4% |
| The runtime's batch, below | The runtime, narrow: −10% (against the build before both), −9%, −9% and −2% |
| A loop tests its budget before its comparison | Two instructions fewer a round, and four at its end. No time on opaque, whose loops wait for their vectors here. |
| Footprints are prefetched for four hosts at a time, and not for the whole pack | The runtime: the reference −3%, TCP −3% |
| Blocks and directories are staggered by pages | The runtime: the reference −3%, `hpcc` −5%, TCP −2% |
| The output journal is prefetched on both sides; a reported flow is sought near the last; a tree's least latency needs no walk | `rpcs`: the worker −7%, all −3% |
| Lists of flows are made on up to eight threads; a class of one size has its percentiles found once | Not timed by themselves |

**The stack pointer** was checked after every label. Now all code that leads to a label makes sure that it is within 8 KiB of the window. A push, pop, call or return that has
not faulted proves that, and most other code has moved it by a known amount. Elsewhere, and on entering, it is probed ahead of any use. That probe is no fault of the guest's, which was
the [earlier objection](translator.md): if it fails, the guest runs by steps, which trust nothing. The price is that code which keeps data in `rsp` takes a signal for each instruction.

**A call** leaves the address of its next translation in the state. Any switch of stacks, and any code that is forgotten, replaces that by the lookup.

**Flags** still never show. Just before an `add`, `sub`, `cmp` or `test` of registers they are dead, and no fault or stop can come between.

**The runtime's batch:**

- Copying by half lines asked `XGETBV` whether the upper halves were in use, which takes 18 ns. It now looks at them. Comparing goes by half lines too, and short copies by quarters.
- The check of a pointer ends in a flag. GCC had laid out `asm goto` with two or three taken jumps for each.
- An activation prefetches the very transmit buffers that it will take, which other cores have read since.
- `poll` of one descriptor, addresses of IPv4 and routes without an interface are cases of their own, and TCP's forecast lists runs of lines.

That raised the limit on hot code from 58 to 63 kB, with `epoll_wait` now counted.

## All of it together

These changes alone alternated with the build before them, af5a0fa0, on 32 otherwise idle cores of an AMD EPYC of family 25. The command was `bench/run.py --seed 30817`, with guests
compiled from the release's sources. Each case had one digest. The machine drifted by as much as was gained, but the new build took less CPU time in all twelve pairs.

| Case | Core-µs a packet: before | After | Medians | Wall s: before | After |
|---|---|---|---|---|---|
| The reference, 10 ms | 3.88, 3.69, 3.64 | 3.82, 3.56, 3.56 | −4% | 10.0, 9.4, 9.3 | 10.1, 9.2, 9.1 |
| `hpcc`, 2 ms | 11.11, 11.20, 10.16 | 9.90, 10.10, 10.04 | −10%; the last pair −1% | 6.4, 6.4, 5.8 | 5.7, 5.8, 5.7 |
| TCP, 10 ms | 6.73, 6.48, 6.26 | 5.87, 6.43, 6.10 | −6% | 16.3, 15.5, 14.9 | 14.2, 15.8, 14.7 |
| `rpcs` | 29.5, 29.2, 27.7 | 28.3, 28.8, 26.2 | −3% | 8.2, 8.0, 7.6 | 7.5, 7.7, 7.0 |

The set-up of `rpcs` fell from 0.8 s to 0.5. In `bench/translation.py`, on the busy machine, Python took 0.98 (0.90–1.05) of its earlier time, SQLite 0.87 (0.76–1.72), Go 0.87 (0.76–0.94)
and `xz` 0.94 (0.81–1.11).

## What failed

| Variant | Result |
|---|---|
| Seven more places in the footprint: descriptors, the socket's queue, and the headers and buffers of messages (e0a7c9e3) | The runtime 0, 0 and −1%. The prefetches took as much longer as the code gained: page walks are the limit. |
| Looking for a mitigation or a trapped register that makes hand-offs dear | I found none. Speculative store bypass is on. |

## What remains

**`rpcs` has much serial work.** Its 5.1 million flows took about 4.5 s of one thread to derive results from, and 2.3 s to compress, beside 4.5 s a core for all the rest on 32.
Of that rest, half is the release's guest, which finds each incoming flow by halving the text of its list.

Returns and computed jumps are still a quarter of translated instructions. No exact sequence that I found was under 16 instructions, against 26.

Comparing and copying payloads is 7% of TCP's time. Skipping either needs to know that the guest has not written its buffer, and so protected pages. The UDP guests' buffers share theirs
with other data.
