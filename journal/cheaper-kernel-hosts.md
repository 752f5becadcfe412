# Making Linux's hosts cheaper

**Problem.** A data packet cost 15 to 25 core-µs on Linux's DCTCP, against 5 with only four hosts to a core. So most of the cost is cold state. The profile is flat:
the stack 38%, the real kernel 27%, the runtime 21% and the worker 12%. HomaModule took 18 MB a host after 4 ms, and more as it went on.

All figures are from a virtual machine on Zen 5, beside other busy jobs. Equal runs differed by 20%, even side by side. So small changes were judged *within* one run:
each class of host ids got its own switches, and the classes' samples were compared with those of a run without any. That is good to about 2%.

## What an activation touches

Single steps through nine activations gave, for each, 1,080 lines of the kernel's code on 107 pages, and 465 lines of its data on 85 pages. Of those, 36 pages were static variables, with four lines each.
Prefetching 387 lines on 77 pages took 8 µs, or 110 ns a page, however they overlapped. So the cost is the walks of nested page tables, and only touching fewer pages helps.

## Dozing

The engine's step is 4 µs and an interrupt comes every 8 or more, so 624 of one host's 1,278 activations never ran its kernel. They copied arrivals and started queued packets.

| Option | Verdict |
|---|---|
| The engine keeps the arrivals in its inbox | No copy, but floors, audits, checkpoints and the ends of epochs all assume that an inbox is empty up to the horizon. Not built. |
| The host runs its NIC ahead | An arrival that comes later changes when the interrupt is due, and a pause frame what is sent. Not built. |
| **The host foretells its departures, and catches up later** | Its state goes through exactly the general path's steps. The held bytes lie in its block, so epochs and checkpoints need no flush. |

Three things would have shown the delay. A packet that a full ring drops, or for which the kernel has no memory, has a time that an epoch may have passed, so such a host does not doze.
And `goodput.csv` waits for arrivals that may yet count, which now include the held ones.

## Noted payloads

A sender copied each byte into the kernel's pages and from there into a transmit buffer, both cold. Homa copies whole messages ahead, which was most of its memory.
A prototype only noted bytes that equal a repeated buffer, but a module that read its own pages would have seen stale ones. Protecting each page would cost more than copying it.

So a page that is taken for payloads gets a flag, and `page_address()` then gives an address 1 GiB higher, where nothing is mapped. `memcpy` and the checksum ask the host about such addresses.
Anything else faults once: the host stores all pages, maps them there, and notes no more. Nothing has to know who reads payloads.

My first design had one copy of the repeated buffer, in the transmit pool. That can be replaced only when no packet in flight refers to it, which depends on wall time. So would the leftovers in freed pages
have, and a careless module may send those. The notes now have a copy of their own. A counted kernel makes all its copies, since it is charged for them.

## Layout

The kernel is compiled with a section for each function and variable. The linker puts 390 kB of code that profiles show first, and the variables that traces show on 16 pages.
MPTCP's table of 384 kB is filled when the first token comes.

Every such change moved the digest, as had an earlier prototype, for no reason that was then found. Linux prints its own sizes as it boots, and the digest covers `dmesg`. That line is now left out,
which moved the digests of Linux's hosts once, and no table.

## What failed

| Change, after dozing | Hosts' CPU time |
|---|---|
| One address for all kernels, for the branch predictor | 0.995 |
| Prefetching one line of each 32 kB of code | 1.00 |
| Prefetching the 387 most common lines | 0.97 to 0.99 |
| After the layout: prefetching the hot variables, the stack, and each hot page | 0.97 to 1.01 |
| Never giving freed pages back | 0.96 to 0.97, and 0.45 MB more a host. Left out. |
| The kernel's RAM as private memory, which a fork cannot share | 0.94 |
| That in huge pages | 1.08 to 1.11: clearing them was dear, and the stack gained 5% |

## Building a module once

HomaModule was built at every launch, in 9 s, because the Makefiles of its `test` and `util` folders name include paths outside it. Its build never enters those.
A Makefile now counts only if the build opens it, which inotify tells; without inotify all count.
The first rule looked for the folder's name in the other Makefiles. It missed `$(MAKE) -C $(@D)`, and a stale module ran.

## What each change gains

Core-seconds for 3 ms of the reference's traffic (2 ms of Homa) on 128 hosts and one core, with the start. Each is the sum of four runs, side by side with the other variants and once on each core.
Single runs of one variant differed by up to 1.5 times, and once by 2.2. All gave the same tables.

| | DCTCP | DCTCP, a second sitting | MB a host | Homa | MB a host |
|---|---|---|---|---|---|
| Model 12 as it was | 47.1 | 41.6 | 6.4 | 45.2 | 14.1 |
| The layout, MPTCP's table and the checksums | 45.0 | | 6.0 | 42.8 | 14.0 |
| Those, and dozing | 44.4 | | 6.2 | 36.6 | 13.9 |
| Those, and noted payloads, without dozing | | 35.0 | | | |
| **All** | **42.4** | **33.7** | **5.2** | **28.9** | **8.9** |
| All, with 16 hosts to a process and no checks | | 27.8 | | | |

I had expected 20% of dozing. The activations that it removes were the cheap ones, and a held packet is copied through cold memory once more.
In a profile, the two checksums of Homa's packets fell from 12.7% to 3.4%. They use additions with carry, a word a cycle; vectors were not tried.

Against the release of model 10, on 256 hosts and two cores, side by side and then with the cores swapped:

| | Release, core-s | Now | Release, MB a host | Now |
|---|---|---|---|---|
| DCTCP, 10 ms | 76.6, 59.8 | 56.7, 57.8 | 7.2 | 6.3 |
| Homa, 10 ms | 69.9, 69.0 | 50.7, 54.3 | 24.7 | 15.1 |
| A closed-loop service at low load, 128 hosts on one core | 10.7, 9.5 | 9.2, 8.8 | 4.1 | 3.7 |

So the aim of twice the speed is missed. With four cores, on a machine that was overloaded, the service took 13.5 and 14.4 s of wall time against 9.3 and 10.9: half of its CPU time is the engine's spinning.
Homa's whole 100 ms took 26.7 MB a host on 128 hosts, which would be 109 GB on 4,096. Two thirds of that is the program's own region for messages.

## What is left

[A later page](linux-hosts-at-their-bound.md) takes these up.

- **Sharing processes** would gain 1.2 times more, before the cost of checks. They were not built. The cheapest design seems to be 32-bit addresses from the GS base, which adds no instruction.
  But the kernel would need 4 GiB to itself with all that it is passed, computed jumps would need masks, and a module's wild pointer would often no longer fault.
- A boot takes 12 to 18 ms, two thirds of it in the real kernel's page faults and their undoing. Seven idle `fq_codel` tables are 448 kB, and the relocated constants 236 kB.
  The self-test of BLAKE2s and the table that scatters ports draw random numbers, so I left them.
- Each host still has its own copy of a module's code, which is cold at every activation.
