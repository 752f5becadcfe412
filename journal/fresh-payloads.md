# The floor under fresh payloads

**Problem.** Three targets for payloads that never repeat were missed: 2.5 core-µs for an RDMA packet, 1.6 times the release's speed for the opaque case, and 1.8 times on 16 local workers.
They still are. Unless they say otherwise, figures are from three alternating rounds on an idle 32-core EPYC, with seed 90417 and the release's `transport`.

## Bare passes

`bench/bare_payloads` makes, hashes, copies and checks pages with no packets, processes or translation. These are nanoseconds for 4,096 bytes.

| Pass | `1 1000`: one core | `32 64`: all cores |
|---|---|---|
| A page's first touch | 2,310, 2,178, 2,197 | 6,175, 5,491, 5,512 |
| Messages, made in cold memory | 286, 280, 297 | 1,634, 2,626, 2,280 |
| Hashed and copied once | 386, 371, 410 | 1,839, 2,605, 2,263 |
| Hashed and copied twice | 775, 683, 736 | 3,948, 5,102, 4,766 |
| Checked | 260, 244, 248 | 1,453, 1,401, 1,105 |
| Datagrams, made and checked in the cache | 424, 383, 393 | 463, 542, 488 |
| Copied to memory, and back with their hash | 529, 521, 546 | 2,576, 3,163, 2,836 |

The memory gives all cores together about 90 GB/s. Two copies are the least that we can do: a sender may change its buffer before the bytes arrive, and the receiver must not see them early.

## Floors

Each is the same run without fresh bytes, plus the medians above. Its parts are measured, but that they add up is assumed. Over UDP they count one copy and hash within the cache twice.
The ranges go from memory that no other core uses to memory that all do.

| Case | Without fresh bytes | Added | Floor | Target | Result |
|---|---|---|---|---|---|
| `rdma-fresh`, core-µs | 0.71 | The player 0.53, copies and hash 0.74, first touches of 3.5 GB 0.30 | 2.28; 1.93 with one copy | 2.5 | 3.84, 3.88, 3.73 |
| `opaque`, 5 ms, core-µs | 3.97 | The guest 0.49, copies and hash 0.53 to 2.84 | 5.0 to 7.3 | 5.1, from the release's 8.17 | 7.25, 7.25, 7.20 |
| On 16 workers of two threads, ms for 2 µs | 1.74 | Those passes 0.2 to 0.8; `exchange_bench` with 2 MB, 3.05 | 5.0 to 5.6 | 5.5, from the release's 9.90 | 6.89, 7.13, 7.46 |

So the last two targets lie at their floors, and need a faster run without payloads. **RDMA's is not shown to be out of reach:** it is a tenth above its floor, and we are 1.5 core-µs above that.

## Where RDMA's time and memory go

These are profiles of c10fd5cf on one core of a busy machine of family 26, in core-µs for a packet. The faults are from a second run, with call stacks.

| Part | In the floor | Measured |
|---|---|---|
| The run without fresh bytes | 0.71 | 0.83 |
| The player makes and checks the bytes | 0.53 | 0.59 |
| All four copies, and the hash | 0.74 | 0.77 |
| First touches: small pages, and huge ones | 0.30 | 0.34 and 0.24 |
| The rest of the kernel, mostly changes of process | | 0.31 |
| The rest of the runtime: probing pages, and waking cold | | 0.21 |
| The rest of the worker: frames, lists of pages and counts of references. No function adds over 0.09. | | 0.61 |
| In all | 2.28 | 3.9 |

I had blamed the two further copies, into and out of the lists that a host and the worker exchange. But four copies cost what the floor allows for two, so pointing into the sender's block would gain little.
The floor left out what the bytes do to everything else, whose samples lie on loads that miss the cache.

**The memory is the player's.** Of 3.56 GB the guests hold 2.97: a ring of 11 MiB at each end of a connection, sized for a link of 1.6 Tb/s. The worker holds 0.53.

**First touches are not all that is in the way.** Flows of 400 MB took 39.0 and 40.1 s, and those of 200 MB took 22.4 and 21.9. So a further packet, in rings that are already touched, costs 2.65 and 2.90.
That bounds what sparing faults and start-up can give this design. It does not show that no design reaches 2.5.

## Tried on RDMA

The builds ran at once on one core of a busy machine of family 26. No digest moved.

| Change | CPU | Kept |
|---|---|---|
| Hashing a page's source, and not its copy, whose lines are on their way to memory | −3.1% | Yes |
| Prefetching a frame's other lines and its tail; tails in huge pages | −0.9% | Yes |
| Writing slabs past the cache, beside the first | +5% | No |
| A list of commands of 516 kB and not 256 | −0.9% | No: it doubles that memory for each sender |

On the idle machine both together, with the loops' copies, gained only 1.3, 0.0 and 0.3%. The run without payloads took 1.4, 1.4 and 4.1% longer, on another core than the earlier build's.

Later scratch builds also ran at once on one core, with another seed for each figure. None was kept.

| Change | Whose | CPU | Why not |
|---|---|---|---|
| A receiver takes its bytes at 768 kB and not 256 | The emulator's | −2.8, −1.9, −1.4, −0.5% | Little, for up to three times the waiting bytes at each receiver |
| Prefetching a message's list of pages, and the receiver's of kept bytes | The emulator's | −1.6, −1.0, −0.9, +0.6% | Within the noise |
| Rings sized for 400 Gb/s | The player's | −4.5, −4.2%; 1.9 GB from 3.5 | It moves results, the player would need the links' rates, and it is no gain of the emulator's |

The small rings at first seemed 8% slower. With less memory those runs took a checkpoint, and the others did not. Such pairs need a long `--checkpoint-every`.
