# Linux's own stack on every host

## The problem

Reviewers trust Linux's TCP over a model, and the best-known transports are kernel modules. A prototype had built Linux 6.12 as a
library and run it under one preloaded program. As a product it needed static and forking programs, blocking calls, checkpoints, a
user's build, and failures that explain themselves. User-Mode Linux was not built: it needs a round trip between processes for every call.

## Where the kernel lives

| Option | For | Against |
|---|---|---|
| Private memory, cloned from one boot (the prototype's) | 0.46 MB a host when idle | Must move to shared memory at the first `fork`. A booted image holds absolute pointers, and hosts have 1,024 different addresses, so 4,096 hosts would share each image among four on one machine, and none on 32. A restore elsewhere needs the same image there. |
| **In the host's block, booted by each host** | Every process of the host can run it, and checkpoints needed no change | 2.4 MB a host when idle |

Only the second was built; the first's figure is the prototype's. The kernel's RAM is the last gigabyte of the arena, mapped a second time
just above the guests, after its code. The code is mapped from the pinned file. Ordering the constants so that those with relocations come last
leaves 0.6 MB of the image to each host.

What an idle host held, in kB, from its page descriptors: image 624, eight `fq_codel` tables 512, slabs about 950, other pages 360, descriptors 168.
I guessed that slab orders and `/sys/kernel/slab` were the waste. Turning both down saved 48 kB, and was dropped. 320 kB were pages of zeros, which
are now given back after the boot.

Describing a gigabyte would touch 14 MB, so the kernel boots with 8 MB and is handed another 4 whenever its largest free block is gone. It is told
of the whole from the start, because TCP's limits follow from that. The limit on threads does not: it came out as 20, which a test with 100
blocked threads found.

Freed pages go back after one or two sweeps. On 256 hosts for 10 ms:

| Sweep | Peak GB | Core-µs a packet, two noisy runs |
|---|---|---|
| 4 ms | 1.93 | 19.9, 16.8 |
| 1 ms | 1.84 | 20.2, 17.3 |
| **250 µs** | 1.74 | 18.3, 14.2 |

I expected the faults to make short sweeps dear. They did not show.

## Calls

The runtime's sockets parse each call before a stack sees it, but Homa reads and writes its arguments through `msg_control` with a length of 0.
So a kernel socket is no `Socket`. It is met on the path that used to end in `ENOTSOCK`, and takes the guest's registers as they are. The model's
calls gained no instruction.

The prototype gave each thread a task. A pool is simpler, since threads then need no hooks, and the task that finished last stays current, which
keeps Linux's scheduler out of most calls. `poll` cannot be a call: epoll asks in the middle of a list, where nothing may block. It runs on the
host's stack with softirqs held off, as does the allocation for an arriving packet.

A blocked task may be woken while another of the host's processes runs, where its pointers mean something else. Every copy asks the host, which
answers "later" in that case. The task then sleeps as for a page fault, and its thread is woken to go on. Which process takes an event depends only on who
blocked last, so this is the same under any placement.

## Time

The kernel starts one second before time zero, so that its clocks equal the programs'. At first it jumped over that second. Its tick count then lagged
until the next tick, and a 10 ms receive timeout that began at time zero came early; a comparison with the real kernel found it. It now lives through the second.

A kernel's timers never stop, so "no work is left" never came, and runs went on to `stop`. Silencing idle hosts would stop a module's timers while others
still ran. Instead such a run ends a fixed time after the last exit, as it does after the last flow.

## The card

Segmentation, completions and moderation are C++, and the driver only hands over buffers. There are eight queues, or one paused priority would use up the
byte limit of all. The interrupt comes a fixed time after the first event. A least gap between interrupts was the alternative: it keeps an idle path's latency,
but a reply then waits for the interrupt of the request's completion, which is hard to explain. It was not built.

## Building

The build runs in a tree of links, so the source stays untouched, with its objects one level down, so that every path is relative and results do not
depend on where the cache lies. Reading the experiment asks for the kernel as it asks for any file, so a stored run has the answer and needs no source.
A patched tree is known by its files' sizes and times: 1.3 s when nothing changed, and 11 s after an edit to one file. A cached launch costs 0.2 s.

Modules are loaded as `.ko` files, each host holding a copy. Linking them in would share their code, but needs a user's Makefile to build for that.

## gdb

Two things cost time. gdb places a module's sections apart only if all have the address 0, and Linux's script gives `.data` another. And our server showed gdb
its own breakpoints, so after a library had loaded, gdb took one for the program's and went on one byte later. That held for ordinary programs too.

## Homa's qdisc

With it, one flow in 1,669 never finished. The qdisc counts the bytes that it has given to the driver, with every segment's headers, and subtracts those that byte queue
limits report as sent. Our driver reported a frame's own length, so the difference only grew, and the pacer waited for ever. Real drivers count as the qdisc does.

## Further rules

`default_qdisc_scale` is Slowlight's own. It multiplies the limits of `qdisc`, if that is `fq_codel`, `fq`, `codel` or `pfifo_fast`, so that it holds as many sockets' buffers as in Linux.
`sfq` cannot hold over 127 packets of a flow. A qdisc that a program sets up keeps the limits that it is given.

The build sees the files around the module's folder, but builds no object outside it. A module that reads by `..` or by an include path outside its folder, or whose
Makefile reads files itself or runs one of its scripts, is built at every launch. The Makefile of an inner folder counts only if the build opens it.

Requests to a host that is cut off hold their room until they time out. Then one of them is repeated, and the others wait for that host's next reply.
A request that times out is sent again, and one that arrives twice counts once.

A kernel that waits for the clock in a loop sees time pass in steps of 1 µs after 4,096 looks, or a million with interrupts off.
