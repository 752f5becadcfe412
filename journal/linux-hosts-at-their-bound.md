# Linux's hosts at their bound

**Problem.** After [the last changes](cheaper-kernel-hosts.md), Linux's DCTCP and HomaModule were short of twice the speed of abcc1e7c, and of 0.65 and half of its memory.

**Method.** A busy virtual machine on Emerald Rapids, with no counters. Unless a row says otherwise, 128 hosts play 10 ms of the reference's traffic on one core. Variants ran side by side and changed cores
between rounds, so ratios repeat to about 1%. Memory is the peak by `bench/memory.py`. Homa has the release's player in the results. No digest moved.

## Results

| | Release | Model 13 | Now | Gain | MB a host, release | Model 13 | Now | Share |
|---|---|---|---|---|---|---|---|---|
| DCTCP, core-s, four rounds | 35.2 | 29.2 | 27.3 | 1.29 | 7.13 | 6.25 | 4.40 | 0.62 |
| The same without protection keys | | | 29.8 | 1.18 | | | 4.87 | 0.68 |
| DCTCP, 512 hosts on four cores, one run each | 147.7 | 118.9 | 107.5 | 1.37 | 7.22 | 6.30 | 4.11 | **0.57** |
| Homa, three rounds | 36.1 | 26.0 | 25.8 | 1.40 | 24.85 | 14.64 | 12.69 | 0.51 |
| Homa, 512 hosts on four cores, one run each | 166.4 | 124.6 | 122.5 | 1.36 | 26.20 | 15.81 | 13.11 | **0.50** |

The first two rows have checkpoints, which cost 60 MB at once. Homa's whole 100 ms took 23.0 MB a host on 128, of which 17.1 are the program's region for messages. That is 94 GB on 4,096 by proportion.

| Each change, on top of the one before | DCTCP, core-s | MB a host | Homa, MB a host |
|---|---|---|---|
| Model 13 | 25.5 | 6.15 | 14.5 |
| Eight kernels to a process | 23.7 | 5.99 | 14.0 |
| Packed boot pages, with the doorbell and the checksum below | 24.0 | 4.72 | 12.9 |
| Noted pages give up their memory | 24.4 | 4.21 | 12.4 |

So the memory is bought with 4% of the time, which a machine without keys does not get back. With a checkpoint each second, packing was 2% quicker, in one run.

## Sharing processes

Checks in the kernel's code were the plan, and would have eaten much of a gain of 8%. Protection keys cost two `wrpkru` an activation and one call for each mapping. All of a host's memory has its key,
so a module's wild load or store into a neighbour is the same oops as where the host is alone, and hosts with modules may share too. A machine without keys gives each a process, as before.

- **The key is the id modulo 8,** and a pack has one quotient. So a restore knows the key from an address. There are 15 keys, but a rack of 16 would need two packs anyway. Sixteen to a process gained 2% more, in one run.
- **Keys do not govern fetches.** A wild jump into a neighbour's code runs until it touches that neighbour's data. The runtime's own few pages have no key, and a kernel can write them as it could before.

## Packed boot pages

A census by the kernel's own page descriptors found 1.9 MB that the boot had filled: idle `fq_codel` tables, the nodes of `/sys`, relocated constants and slabs of unused protocols.

| Option | Verdict |
|---|---|
| Share one booted image copy-on-write | It needs one address for all kernels, which excludes packs, and one seed, which moves every port that Linux draws. Not built. |
| Make each table lazy | A hook into private structures for each, and nothing for a user's module |
| **Pack all, protect them, and unpack each at its first fault** | Nothing has to know which are needed. Most never come back. |

The first coding used varints against four bases, and took 2.8 ms a host, for its branches. Masks of words and bytes take 1.1 ms, and pack about as well.
Packing the page descriptors too, and freeing packed bytes that have come back, saved 0.03 MB on DCTCP and 0.16 on Homa for 1% of the time. That is 5b59da37, and was left out.

The same census showed 0.55 MB in pages whose bytes were only noted. They had been receive buffers before, and kept that memory. A block that has been quiet for 250 to 500 µs now gives it back.

## Why not twice as fast

| Core-µs for 4,200 delivered bytes | DCTCP | Homa |
|---|---|---|
| The release | 18.3 | 18.2 |
| Now | 13.3 | 13.0 |
| The target | 9.1 | 9.1 |
| **Four hosts on the core, so that all is warm** | 6.8 | 8.0 |

So the target needs two thirds of the cost of cold state to go, and for Homa three quarters. A chain of loads over 425 lines on 85 pages of each host, as an activation has, takes 7.9 ns a line with four hosts
and 76 with 128. In huge pages it still takes 48. Hosts must take turns every few microseconds of virtual time, and 128 of them do not fit a cache of 2 MB.

| Share of DCTCP's run | % | What could remove it |
|---|---|---|
| Linux's own code, flat: no function but `memcpy` has over 1.1 | 38 | Nothing that leaves it Linux's |
| Copies, sums and the hash of received payloads | 16 | Notes, as for sending. But a received payload shares its pages with headers, and to part them changes `truesize` and so results. |
| The rest of the runtime, and the guest | 19 | |
| The real kernel: faults 6, switches 5, `madvise` 2 | 14 | |
| The rest of the worker | 13 | |

**With no real kernel at all and no received byte ever copied, it would just reach the target.**

| Tried, five rounds of 4 ms | Core-s |
|---|---|
| Nothing | 12.34 |
| The kernel's first 2 MB of code in one shared huge page | 12.14. Left out: checkpoints and restores would need a new kind of mapping. |
| That, and prefetching a line of each page of hot variables; the first 16 kB of them; all | 12.12, 12.14, 12.16 |

I had expected 5% of the huge page, and more of prefetching than on Zen 5, since this machine's last cache is slower. A sum of 4 kB now takes 154 ns and not 263, by separate chains of carries. AVX-512 would take 69, for 0.6% more.
A boot takes 9 ms before packing, half of it in the real kernel. Booting in private huge pages was estimated at 1% of this run, and not built.
