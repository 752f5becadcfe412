# BPF in Linux's stack

## The problem

Two of 34 recent works were stopped by `bpf()`. The kernel booted with it configured, but a program's descriptors, paths and memory are the
runtime's, the port has no MMU, and a congestion control calls kernel functions, which Linux's interpreter cannot do.

## A kernel of its own

On 64 hosts under web-search load, with one thread of a shared Intel machine and three runs each:

| Kernel | CPU, s | Peak, MB | Build, core-minutes |
|---|---|---|---|
| Without BPF | 10.7, 12.2, 12.5 | 295 | about 7 |
| With it, unused | 13.9, 12.8, 13.7 | 324 | 12, and pahole |
| With `bpf_dctcp` loaded and chosen | 13.9, 14.4, 13.7 | 372 | |

So it is a setting. Guessing it from a program's libraries would miss a shell script, and booting again at the first `bpf()` would lose sockets.
The usual kernel's machine code is the same as before; three bytes of a line number differ. Its digest on this run is unchanged.

## Running programs

The notes that I began from said to use the interpreter. That cannot call `tcp_reno_cong_avoid`, so `bpf_dctcp` would not load. A compiler of our own
was not built: `jit.c` includes x86's own from Linux's source, behind 50 lines of definitions that fix the CPU. Trampolines, tail calls and `freplace`,
by which libxdp chains programs, came with it. It made two assumptions that did not hold:

- Its first passes put the code at address 0, from where a call reaches only a kernel in the top 2 GB. Every program with a call failed to
  compile, and libxdp quietly fell back to a single program. A hook that it has for another purpose now moves the address.
- It guards untrusted loads by x86's layout. The same guard now admits just the kernel's gigabyte, so no load faults or sees the runtime.

Its code is not counted, so `host.cpu: counted` is refused. Counting would need an addition in each block that the compiler emits, and a fourth build.

## Descriptors

They appear in attributes, instructions, map values, netlink messages and socket options. Rewriting each in the runtime would need the layout of
all those, `struct_ops` values too. Instead the linker wraps `fdget`. A call's first look-up is for the descriptor that it was made on, and every
other asks the host, by the calling process's table. `tc`, `ip`, `SO_ATTACH_BPF` and XSKMAPs then needed no code.

Pins are nodes of a scratch folder that hold an open file. The kernel's own bpffs would have needed `mkdir`, `unlink`, `rename` and `flock` passed on.

## Memory

The kernel's RAM is a part of the host's block, so `mmap` of a map is a view like that of any written file, and a checkpoint holds it. The file's own
`mmap` method judges the request, on a stand-in for a VMA. A ring buffer maps its pages twice, which needs an MMU. At first it got plain memory of twice the size,
since libbpf reads the very piece that the writer wrote. But a reader that wraps by itself would get stale bytes. So each record is copied to the other half when the kernel rests.

A UMEM is filled while any process runs. Its pages move into the block at registration. Those of a shared file lie in scattered extents, so that is refused,
and with it DPDK's `net_af_xdp`. `xdpsock` from xdp-project's examples (63a943e), unchanged, received all of 50,000 packets, with one digest on one worker and on three.

Linux leaves `irq_work` to the next tick unless a CPU can interrupt itself. That would wake a ring's reader up to 1 ms late, and starve maps that allocate as they go.
So it runs where interrupts are next turned on. The tests hold the reader to 10 µs.

## What misled me

`bpf_dctcp` against the built-in one gave a mean within 0.03%, but a median 4% higher, and 2,224 of 2,333 flows differed. I suspected its handling of loss.
With the program loaded in both runs and only the choice differing, all 2,333 are equal: loading draws from the kernel's random numbers.

A lone thread that waited for an AF_XDP ring or a mapped map with no call met the watchdog: a loop is only watched if something could end it,
and the kernel was not among those things. The tests had missed it because their loop read the clock.

## Left alone

- A host with several cores has one CPU in its kernel. The other cores' values read as 0, and writing another is refused, which stops `xdp-filter` there.
  Keeping them beside the map would go stale when a program deletes an element.
- `sock_ops` needs cgroups, in the kernel and as a folder.
- A map can be frozen while a writable mapping of it exists, where Linux answers `EBUSY`.
- Generic XDP frees a dropped packet without a reason, as reassembly does, so a fragment's drop is logged as `reassembly`. The counts are right, and the driver's mode names it rightly.
