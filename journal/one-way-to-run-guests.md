# One way to run guests

## The problem

[The translator](translator.md) stood beside the patcher, behind a switch. So the default still had a process for each host and six known issues, and the tree had
three decoders: Capstone, Zydis and the runtime's own.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Keep the patcher for some programs? | No. It went with the guard, their single steps, the timed search for spins and the executor's interface. | No test program needed it. Code that only computes is slower for that: see below. |
| How the runtime learns what to emulate | The translator leaves a description in the cache, beside the stop | Asking for a step's description would cost every host a trip to the worker for each `cpuid` in glibc's start. |
| How a spin is proven | By the worker's `Effect`, as a polling loop is | That removed the runtime's last decoder. Four waits in bare spins took 0.19 s of CPU, against 0.81 s with the timed search. |
| Transactions | `xbegin` always aborts | Any CPU may do that, and a result cannot then follow the maker. |
| Far transfers and selectors | Emulated, for the 64-bit code segment | Runtimes use them to serialize. |
| The rerun that looked for a guilty neighbour | Deleted | No program's pointer reaches one. A host with kernel modules is now always alone, even under `host.per_process`. |

## Linux's stack stays native

These are 128 hosts with DCTCP for 3 ms. The builds ran at the same time on one core, three times, on a busy machine.

| | CPU, over release 0.2.0's |
|---|---|
| Native kernel, a process for each host | 1.00, 1.00, 0.99 |
| Native kernel, in packs of 32 | 0.79, 0.80, 0.78 |

The kernel's own code is 43% of the second row. So translating it, to make packs safe, pays only if it then takes under 1.6 times as long. SQLite, which is
also C with many calls, takes 2.3 to 2.7 times. That is an estimate: a translated kernel was not built.

## What it costs

With the reference's load on 128 hosts and the release's guest, four builds ran at the same time on one core, four times. All had one digest.

| Build | CPU, over the release's |
|---|---|
| Translated, before this work | 0.69, 0.71, 0.69, 0.71 |
| With the new checks and counts, and without the patcher | 0.67, 0.68, 0.70, 0.70 |
| And with the origin set only by lookups between pieces | 0.67, 0.67, 0.68, 0.69 |

**Programs that only compute still miss the aim of 2.** Whole runs of `bench/translation.py`'s cases, likewise side by side, took 2.2 and 2.5 times the release's CPU for Python,
2.2 and 2.5 for SQLite, and 2.4 and 2.5 for Go.

A wrong guess: each return address came from the origin, and the origin from the last return address, through memory. That chain runs through every call, and looked like the
cost. Cutting it is the table's last row. It gave those three programs nothing (0.97 to 1.02), and stays because it takes 14 bytes off each call.

Nor is it that this machine fails to predict computed jumps: one with two targets takes 0.5 ns in a loop. In SQLite, 40% of the samples in translated code lie in lookups, and half of those
in the one for jumps through the PLT. The dearest single instruction is the load from the piece's map, with 12%. So a cache at each site, which would spare the map, is the next thing to try.
It needs memory that belongs to a host and that shared code can reach.

Four more guesses failed. Each is CPU time of whole runs over the unchanged build's, side by side on one core, one figure for each run.

| Change | Python | SQLite | Go |
|---|---|---|---|
| The hottest probes get pages of their own, in case aliases of the zero page evict each other from L1 | 1.00 | 0.99 | 1.00 |
| Each call prefetches its return's word of the map, whose load has 8% of Go's samples | 1.01 | 1.01 | 1.01, 1.01 |
| A return's lookup takes no branch on its usual path | 1.00 | 1.01 | 1.01, 1.02 |
| Huge pages for 8 MiB of code and 96 MiB of maps, with the cost of making them | 1.07 | 1.02 | 1.01, 1.02 |

So the map's load collects samples, but waiting for memory there is not the cost.

## What remains

1. The speed of programs that compute, and of code that shares a page with data that it writes.
2. Linux's stack and its modules are neither checked nor counted.
3. Refused, though a CPU may run them: 32-bit code, transfers of 16 bits, string instructions and gathers through GS, `wrpkru`, and whatever Zydis 4.0 does not know, such as APX.
4. The worker's watchdog still ends a loop of faults, such as code that keeps rewriting itself, at twenty times the setting in real CPU time.
5. Dead translations stay until the cache is full, at up to 4 GiB.
6. It has run only on AMD's CPUs.
