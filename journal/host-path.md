# Making the path through a host cheap

**Problem.** The baseline took 11.2 core-µs for each data packet of the reference experiment, against a target of 5.5. In its
profile the kernel had 43%, nearly all of it in changing process, and the three copies of the payload had 17%. The runtime's
and the guest's own samples sat on loads, not on arithmetic: with 128 hosts to a core, a host's memory is always cold.

## How things were measured

Whole runs drifted by 10% even on an idle machine, which hid every effect smaller than that: seven variants, three runs each,
could not be told apart. So for the small ones a temporary build switched variants *within* one run, every 40 µs of virtual
time, and summed the time of each batch of hosts by variant. Two identical variants then agreed within 1%, on a busy machine.

All figures are from an AMD EPYC (Zen 5) under KVM, on 1,024 hosts of the reference with 8 threads unless they say otherwise.

## The hand-off

128 empty processes on one core, in batches of 16, in µs for each:

| Way | µs |
|---|---|
| Chain of eventfds, `SCHED_BATCH` | 4.7 to 6.4 |
| The same without `SCHED_BATCH` | 6.7 |
| Chain of futexes | 5.3 to 6.8 |
| With a 100 ms time slice, so that no timer is armed | 5.9 to 10.1 |
| **The worker wakes all 16 itself** | 4.1 to 5.8; in the real system within 1% of the chain |
| One futex call wakes all 16 | 4.5 to 5.9 |
| Batches of 1 | 7.6 to 10.7 |
| Batches of 1, with `rdtsc` set to fault | **21.6** |
| Batches of 1, with `cpuid` set to fault | **34.5** |

Nothing clearly beat the chain, so that is the floor while a host is a process. The last two rows were the surprise. The two flags look
free, but the kernel rewrites a control register whenever it changes between a process that has one and the worker, and the
hypervisor intercepts that. Now the patcher says whether any bytes that spell those instructions are unaccounted for, and only
then is the flag set (d645d58). libc, libstdc++, Python and GnuTLS need neither. The first version of that test failed libc
for bytes in code that it does not reach by control flow; a sweep of such code settles them. **10.3 → 8.4 core-µs.**

Fewer activations would be worth more than cheaper ones, and I found no way. A neighbour in the rack can reach a host in 4 µs.
Letting N hosts leapfrog each other stretches that only to 4N / (N − 1), or 4.27 µs.

### The chain gave way, for isolation

In a chain every process must hold every doorbell, so all shared one table of descriptors, and a guest that damaged its runtime
could have had another host's doorbell rung or closed. Now the thread rings the whole batch, and sleeps until one chosen host
rings back (4744598; its parent has the chain). Switching within one run of 4,096 hosts, in µs for each activation:

| Chain | Wake all, then yield | Wake all, listen to the first | **Wake all, listen to the last** |
|---|---|---|---|
| 31.4 and 31.7 | 31.4 | 31.6 | 31.5 |

An earlier run showed waking all 6% ahead. It did not repeat, and that variant had followed one that left the caches warm.

The kernel's cost is not cache misses alone: four processes that take turns pay the same 5.5 µs as 256. Even `getppid` takes
184 ns here, with retpolines and guarded returns.

| Tried | µs in the empty loop, against 4.2 to 5.5 | Verdict |
|---|---|---|
| Threads instead of processes | 4.1 against 5.5 | The address space is only a quarter of it. |
| `sched_yield` round a ring, never sleeping | 2.0 to 2.4 | Not built. It cannot skip idle hosts or choose a batch, and gives the core to any other program. |
| `SCHED_FIFO` | 3.0 | Not built. It needs privilege and starves everything else. |
| `SCHED_IDLE`, nice ±5, slices of 0.1 and 100 ms | | In the real run `SCHED_IDLE` was 3% slower, and the rest within 1%. |

## Where an activation's time goes

With 6.6 packets each way, worker's side included, in µs:

| | Hosts share a process | A process each |
|---|---|---|
| 32 hosts on a core, all in its caches | 11.2 | 15.2 |
| 270 hosts on each of 15 cores | 22.2 | 28.3 |

So 11 µs is work, 11 is cold memory and 6 is the change of process. When a batch ran two half-rounds in a
row, the second cost 5 µs less.

For the rest of this entry, hosts of one run were given different builds of the runtime in blocks of 128, and the run was
repeated with the blocks swapped. Four variants can then be told apart to about 1%.

## Payloads that repeat

The research for the design had found that looking up reused bodies saves nothing, and I believed it through a round of prefetching
that gained nothing either. But stalls kept appearing just *after* the copy into the pool, and populating the pools beforehand
saved 6%: a packet cost a page, a page walk on each side and two trips to memory. Comparing against one copy that the whole
activation reuses costs none of those.

So a datagram's bytes from 192 on are stored once if they repeat (a557777). There is no hash of the body: 16 bytes choose
one of 16 places, and all bytes are then compared.

| 2 ms of the reference, 15 threads | Copied | Shared |
|---|---|---|
| An activation, µs | 27.6 | 25.2 |
| The whole run, CPU seconds | 50.4 | 46.8 |
| An activation with fresh payloads, µs | 33.2 | 33.5 |

Comparing with general registers took nearly as long as the copy had, so it now borrows three SSE registers. The gain is for
programs that resend a buffer over UDP. Encrypted traffic gets none, and TCP has [a way of its own](tcp-repeats.md).

## Small things

| Change | An activation |
|---|---|
| **The runtime's code in one huge page** (478fa41) | −2% |
| **Prefetching before anything else on waking** | −1% |
| **The SSE comparison, with prefetches of the NIC's slots and of a batch's headers** (38c0a92) | −3.4% |
| **No `rep movsb` up to 256 bytes, and no `rep stos` in a receive** | −2% |
| **Dropping the table of recently used pages** | 0, for TCP too |
| One huge page for the near part of each block | −9%, of which 6 came from having no page faults; it would take 8 GB |
| Layouts that need up to three fewer page tables | 0 to +2%; I had expected 1% for each |
| Link-time optimization of the runtime | +3%, twice; I did not find out why |
| Inlined pointer checks; prefetching 8 buffers, or 3 to 6 kB of the arena; a warmer word for the doorbell's count | 0 |

What is left, in a profile of 3 ms at 4,096 hosts: the kernel 35%, and 4% more on the first instructions after it; the runtime's
calls and stack 18%; comparing and copying payloads 12%; the guest 10%; the fabric, the engine and the rest of the worker 21%.
Apart from the copies and the wake-up, no
instruction of the runtime has 1.5%.

## Memory

| Change | Effect |
|---|---|
| One staging area for each thread, which stays in its cache, instead of one for each host; and the port, first buffers, arena, runtime and stack placed so that they share page tables (6db8efa) | 8.4 → 7.7 core-µs together |
| The worker prefetches all ports, first lines and departed headers of a batch before it uses any | 6% of a batch |
| A host prefetches its own state and the pages that it last used as it wakes (2cfb251) | 6%; the second part later proved worthless |
| The staging copy prefetches the next packet | 4% |
| Streaming stores into the transmit pool | 3% |
| Non-temporal instead of ordinary prefetches of bodies | nothing; I had expected them to spare the last-level cache |
| Waves of 256 kB instead of 640 kB | nothing |
| Prefetching 4 kB more of the arena or of the guest's stack, or five lines of each page | nothing |
| Prefetching a line for each page-table line of the runtime's code and the pool | 2% slower |

The shared staging area gives something up: a guest can read, though not change, packets that are staged for other hosts. It
is in huge pages so that a host that moves between threads needs no new page tables.

Streaming stores need vector registers, which the runtime otherwise never touches, so the copy borrows four. They are used only
from 128 hosts up, since with fewer the packets in flight fit the cache.

## Size and start-up

A transmit pool stayed at its high-water mark, which kept rising: 575 kB a host after 6 ms and 735 kB after 32 ms, or 3 GB in
all. The worker now frees what the last thousand packets did not need. The rest of the growth was elsewhere: see
`memory.md`.

Every process held its own table of all 4,096 doorbells. One shared table saved 64 kB a process, and took a run that only
starts and stops 4,096 hosts from 5.5 and 6.1 s to 4.2 and 4.0 s (517c9cc). Without the chain, a process needs only its own.

That run then still spent 1.1 s on one core: a single zygote forked all hosts, after one thread had made all their blocks, and the
kernel paused each time it doubled the table of descriptors. With a zygote for each thread (c585dc4), set-up fell from 1.4 to
0.33 s on 16 cores, and launch to exit from 2.1–2.4 to 1.0–1.2 s. Each host also took 64 traps for glibc's `cpuid`s, which are now
patched (478fa41). On one thread the run fell from 7.0 to 4.8 s, in one pair of runs.

A host still costs 1.1 to 1.6 ms of CPU from fork to exit, nearly all of it the kernel's: some 50 page faults, 28 pauses for files
and patches, and the teardown. Leaving a program's memory mapped at the run's end only moved that cost to the exit.

## Shared cores

512 hosts on four cores took 3.2 s alone, 6.4 s beside a second such run, 7.0 s beside a busy loop on every core, and 4.5 s
beside one busy loop. CPU time rose by at most 10%. That needs every thread pinned. An early run with some unpinned threads
used 7 of 32 cores, probably because each wake-up in a chain could land on a busy core and wait there for a time slice.

## Payloads that repeat

A packet waits in its sender's block until the worker copies it to the receiver. If a host sends UDP datagrams whose bytes
repeat from byte 192 of the IP packet on, as those of a load generator do, it stores that part once, for up to 16 different
ones at a time, and compares instead of copying.
Likewise for TCP, a host stores one buffer of 512 bytes to 128 KiB that is written over and over from the same address, and its
unacknowledged segments then take no memory of their own. This saves memory and time, and nothing else can tell.
