# Running translated code

This is the runtime's side of the translator: how a thread enters and leaves translated code, how that follows changes
to memory, and what the count of instructions is used for. All times are CPU times of whole runs, on a machine that was
loaded to twice its cores, so they stray by a fifth.

## The problem

Stepping, guards and detours reached 15 files of the runtime, and four users shared the trap flag. Six known issues needed
each instruction to be seen. A second way of running code had no place to go.

## One executor for each address space

`runtime/exec/executor.hpp` is all that the rest knows. An object for each space, rather than a flag, keeps the patcher's
detours and stubs out of `AddressSpace`, and would let one kind of program stay patched.

gVisor's `Switch` returns the reason for a stop. Ours calls a handler instead, because a call's fast way back keeps the
registers that C++ preserves, and a loop around `run` would have to restore them all.

With `Core`, `Device` and a part of the port for each NIC, this moved no pinned digest. The port's first page was exactly
full, so an activation now has 63 arrivals at most, where it had 64. Alternating runs were too noisy to show what that costs, so builds
ran side by side on the same two cores, with the reference's load on 256 hosts in packs of 32. The seams alone took 1.03, 1.01, 1.03, 0.99 and
0.99 of the release's time.

## What a host knows of the cache lies outside its state

The directory, the pieces of its mappings and its single steps are in 4 MB of private, sparse memory outside the plot. No checkpoint has
it, and zeros mean that nothing is known. So a restore, a fork, an `exec` and an emptied cache all take one path: map
fresh zeros. Stops that the cache causes never pass through `return_to_guest`, where seeded draws are made.

The first version assumed that the cache is emptied only between activations. It is emptied in any pause, and
dropping it at random at once found a request that named a piece of the generation before. A request now carries its generation.

## Code that changes

A generated page is write-protected while it is in the directory. An instruction that writes to its own page would
then fault for ever, so it is run as a single step, which needs no protection.

A page with data beside its code costs a fault, two changes of protection and a request for each call. After eight changes it runs by
steps instead, for as long as those are known, up to the cost of one translation. A trampoline whose constant changes for every call
still needs a request each time. Comparing a page with a copy, to spare the request, was not built: the fault would remain.

A debugger writes breakpoints from outside, which no protection sees. It now sets a flag, after which all code counts as generated.
The first version set that only in answer to a report, and so missed breakpoints set between two activations.

## Slices

Resetting a budget at each call would cost a store in every call, and never end a loop of free calls. So the count runs
on, and code stops every 65,536 instructions. If the clock has moved since the last stop, nothing happens. That keeps the digests of programs
that do not compute for long beside another thread: all twelve pinned experiments, and the four programs below, have the same one both ways.

- **A turn** ends after 64 slices at one instant. That ends a spin that counts, and the one in Java's parallel streams.
- **A spin that changes nothing** is watched only once its registers recur at the end of a slice, so a computation is not stepped.
- **The watchdog** counts 10 instructions a nanosecond, which is about the best that a CPU does, so that a run that passed by the clock still passes.
  The price is that an endless loop takes several times the setting in real time.

A loop that counts while it waits for time still meets the watchdog. Go's `TestPreemption` is one. If another thread
polls meanwhile, time creeps on by one call for each turn, and the run is only very slow.

## What it costs

Each is the median of two alternating runs, start-up and translation included, before the emitted code was tuned.

| Program | Translated over patched |
|---|---|
| Java, streams on one thread | 1.30 |
| Node.js, a loop and one request | 1.29 |
| Python importing asyncio, on 8 hosts | 1.36 |
| A shell that starts 200 programs | 0.96 |

The reference's load on 256 hosts, translated and so in packs, took 0.62 of the release's default: the median of seven alternating rounds, from 0.50 to 0.95.

A host alone in its process takes 650 kB, against under 512 patched. That includes an eighth of the cache.

Go's own tests of `sync`, `reflect`, `math/big` and `os/signal` pass translated (435 tests). Those of `runtime` give the
same counts of passes and failures both ways, up to `TestPreemption`.

## Switching hosts without XSAVE

`XSAVE` and `XRSTOR` took 453 ticks together here, and asking which parts are in use takes 40. On this CPU `vzeroupper` clears
AVX's bit, so the answer is usually that only SSE's are. A host that has more leaves the CPU clean, so the next
one need not ask again.

That first version gained nothing, and a profile showed why. The runtime's own `memcpy` borrows `zmm16`, and the CPU counts a register as in use
even when zeros were put back. So a host that had copied a packet took the long way, which the cleaning had made longer, and switches took 8% of all samples.
Now, if only the masks and `zmm16` to `zmm31` are in use, 24 tests see whether they hold zeros. Switches take 0.7%.

With web-search load on 256 hosts, and both builds side by side on the same two cores, five rounds took 0.89 to 0.92 of the first version's CPU time
in packs of 32, and 0.94 to 0.97 with a process for each host. The digest is the same.

## Left out

Linux's stack runs untranslated. The patcher and the executor's interface have [since gone](one-way-to-run-guests.md), and a turn that a slice ends
now [takes no time](turns-beside-a-computation.md).
