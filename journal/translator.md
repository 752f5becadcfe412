# The translator

## The problem

A process for each host cost 1.5 to 1.9 times the CPU of packs, and stopped a machine at its limit on process ids. Packs let a wild pointer into a
neighbour. And six known issues needed each instruction seen or counted. Two prototypes had shown that a translator answers all three. One translated a single
static program beforehand, for one address; the other worked on demand, but only below 512 MiB and without checks. Neither ran generated code, a handler of faults
or a fork.

This entry is about `src/translate`, the worker's cache and confinement. `contract/translation.hpp` states what they promise.
[Running translated code](running-translated-code.md) has the runtime's side.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who translates | The worker, into one file that guests can execute and not write | In each process, the prototype paid 15 MB and 160 ms for each Python host. A cache that guests write would let one host change another's code. |
| What a translation is of | A *piece*: a mapping of a file, a generated page, or one instruction. It is found by its content, and holds no guest address. | By address: all hosts would need one layout, which two different programs do not have. So code need not lie at the same offsets in every plot, the layout stays, and the bundled guests keep their digests. |
| The guest's addresses | `origin + offset`, with the origin in memory | A third stolen register; or a table by piece, which fails when a piece is mapped twice |
| Registers | r10 holds the count, and r11 is scratch. State is reached relative to rip, so FS stays the guest's. | The prototype's count in memory cost 13%. |
| A check | Two instructions: rotate by 16, and read a byte through GS with a 32-bit address. The GS base alone chooses the window. | The prototype's table took four, and a window aligned to 4 GiB. Masks let a neighbour's pointer change one's own memory in silence. |
| A failed check | The host takes its own process and tries again. Only what is never a guest's gets a made-up fault. | Making up every fault would have to imitate the CPU's order of faults, and masked moves, or results would depend on packs. |
| The stack pointer | Checked like any register, once between labels | Checking it when it is written faults at the wrong instruction, and small steps can walk over the guard. |
| Flags | No added instruction changes one. `jrcxz` does all tests. | Using flags that seem dead shows in a handler of faults. |
| Where a budget ends | After a backward jump, a computed transfer or a return | Not at direct calls: only `1: pop; call 1b` could then spin, and the worker's watchdog still ends that. |
| Returns | A real `call` and `ret`, with the guest's address put back at once | An indirect jump would lose the CPU's return predictor. Not measured. |
| Linking | The worker aims a jump anew while guests run, within one aligned quadword | Translating all that direct calls reach would take most of a large library. |
| Changed code | A page that has changed becomes its process's own. Each change then drops only the fragments whose bytes differ. | A new piece for each version would translate a page again at each of a JIT's patches. |
| A full cache | It is emptied, while no host runs. Files get three quarters of the maps, and further ones go by pages. | Freeing parts needs to know who runs them. At first a file could empty it too, and four programs of 70 MB did so in turn for ever. |
| Zydis | Debian's shared library is embedded, and 100 lines load it | Debian has no static one, and a worker must be one file. |

## How it is tested

`tests/translate` makes random programs from random bytes that decode, with r10, r11 and operands relative to rip made common, and joins them by every kind of
transfer. Each runs natively by single steps, and then translated as a file, by pages and by steps, with checks and without. At every fault, call and end of a budget,
registers, flags, vectors, memory and the count must agree. A neighbour's memory is mapped only for confined code, so a missing check shows as a missing fault.
`SLOWLIGHT_SEEDS=300` runs 900 programs, and passes. It found three bugs before any real program ran: a return that missed left its address on the stack, `rdfsbase` lacked its prefix,
and `bt` through GS with a 32-bit address did not wrap (it now borrows FS). x87, MMX and mask registers are not compared.
Two further differences were the CPU's own: just after a push, Zen 5's `vcvtsi2sd` reads a stale `esp` if its EVEX prefix has the idle X bit set. A native program
shows the same, so that encoding is left out.

Of 29 modules of CPython 3.11's tests, among them `signal`, `faulthandler`, `ctypes`, `mmap` and `threading`, all passed but one case,
`test_can_interrupt_tight_loops`, which fails patched too. Go's short tests of `math`, `math/big`, `sync`, `reflect` and two `crypto` packages passed. A selection of `runtime`'s
meets the watchdog in `TestDebugCallGrowStack` either way.

Translated, none of the five scripts in `tests/faults/known_bugs` about spins, the watchdog and the real CPU shows its fault. And 200,000 calls of `Math.pow`, `log` and `sin` on OpenJDK 8
take a run of 4 s, with the native sum, where the patched run was stopped after 50 s.

## What it costs

CPU time of whole runs, over that of release 0.2.0's default, with that release's guests and no checkpoints. The builds took turns on the same cores every 0.1 s, on a
Zen 5 virtual machine whose other cores were all busy. These are medians, with the range. Each row had one digest.

| The reference's load, with | Release, core-µs a packet | Release, packs of 32 | Translated, by default |
|---|---|---|---|
| 128 hosts on one core; the first build, 8 rounds | 3.41 | 0.54 | 0.56 |
| The same 45 minutes later, 4 rounds as all below | 4.88 | 0.57 (0.55–0.59) | 0.63 (0.62–0.65) |
| TCP | 6.89 | 0.60 (0.57–0.63) | 0.64 (0.61–0.66) |
| 100-byte flows | 35.1 | 0.61 (0.59–0.67) | 0.70 (0.64–0.72) |
| Fresh payloads | 6.39 | 0.66 (0.61–0.73) | 0.76 (0.69–0.81) |
| usrsctp | 25.3 | 0.87 (0.85–0.88) | 1.03 (1.01–1.06) |
| 1,024 hosts on four cores, 3 rounds | 5.04 | 0.58 (0.55–0.60) | 0.66 (0.62–0.67) |

Translated code is 21% of that profile, the runtime 42%, and the worker 34%. So most of the way to twice the release's speed no longer lies in the translator.

65,536 hosts played 204,404 flows in 29 s on four cores, with no setting but the switch, under limits of 32,768 process ids and 4,096 descriptors.

Programs that only compute pay much more. `bench/translation.py` gives whole runs of one host, which include pinning its files:

| Case | Patched, CPU seconds | Translated, over that (3 rounds) |
|---|---|---|
| `python` | 1.8 | 2.01 (1.90–2.58) |
| `sqlite` | 1.5 | 2.13 (1.78–2.29) |
| `go` | 2.2 | 1.91 (1.90–2.38) |
| `xz` | 2.8 | 1.25 (1.11–1.30) |
| `node-start`, `node` | 3.4, 5.1 | 0.77 (0.67–0.90), 1.40 (1.11–1.75) |
| `java-start`, `javac` | 3.8, 16.4 | 0.98 (0.92–1.09), 0.41 (0.34–0.41) |
| `java-loops`, `java-collections` | 13.2, 14.1 | 0.47 (0.41–0.53), 0.59 (0.52–0.61) |

Java gains because patched code pays for its guard. Natively its last two cases take 0.8 and 2.6 s.

**Guest code alone takes 1.9 to 2.8 times its native time** for Python, SQLite, Go and Node.js, and about 4 times for Java's loops. That misses the aim of 2.

## What was tried against that

Each variant ran at the same time on one core, and the figures are samples in translated code. Those marked * are unsound, and only show a part's cost.

| Change | Python | SQLite | Go |
|---|---|---|---|
| Native | 0.35 | 0.40 | 0.42 |
| No check of the stack pointer * | 1.02 | 0.90 | 0.96 |
| No checks * | 0.87 | 0.82 | 0.89 |
| and no test of the budget at backward jumps * | 0.77 | 0.78 | 0.87 |
| and no count * | 0.63 | 0.74 | 0.80 |
| Lookups in line, with flags saved by `lahf` in place of `jrcxz` | 1.06 | 1.02 | 1.01 |
| The directory's lookup in line at each computed jump | 1.00 | 1.01 | 1.02 |
| Checks remembered across labels that only forward jumps reach | 1.02 | 1.02 | 0.96 |
| Fragments that look 0, or 4,096, bytes ahead | 1.01, 1.02 | 1.00, 1.01 | 0.98, 0.97 |
| **Kept**, over the build before: a lookup within the piece, the origin set on landing, the count at a block's start | 0.95 | 1.00 | 0.94 |

The kept change also took 4% off whole runs of the transport and of usrsctp, probably since it spares a host's cold directory.

A wrong guess: every address relative to rip waited for the origin, which waited for the last lookup, and that looked like the whole gap. Cutting the chain gave
only the last row. With no checks and no count, code still takes 1.8 times its native time, so calls, returns and computed jumps are the larger half. A return is about
24 instructions, against about 8 in the prototype, which could index one table by a 32-bit address. In a tight loop none of the added instructions is slow. The
machine has no performance counters, so whether the loss is in fetching or in prediction is not known.

## What remains

[One way to run guests](one-way-to-run-guests.md) has what was done to make it the default, and what still remains.
The stack pointer's checks, the way back from a call and the test of a loop's budget have [since become cheaper](shorter-host-paths.md).

## The watchdog's measure

- A guest loops without a call: The run fails after `host.watchdog` (30 s), with a backtrace. A second is 10 billion of one thread's instructions on any machine, so the real wait is several times as long. An emulated instruction, such as `cpuid`, adds 256. Real CPU time ends only a loop in Linux's stack or, at twenty times the setting, one that keeps rewriting its code.

## Instructions that would show the real CPU

- A guest executes `cpuid`, `xgetbv`, `rdtsc`, `rdtscp`, `rdpid`, `rdrand`, `rdseed`, `lsl`, `sgdt`, `sidt`, `sldt`, `str` or `smsw`: It sees the fixed CPU, virtual time and seeded numbers.
- A guest executes `rdpmc`, `rdpru` or `rdpkru`: It gets SIGSEGV or SIGILL, and the instruction is listed under `unsupported_calls`.
- A guest executes `rcpps`, `vrsqrt14pd` or their kind, or the x87's `fsin`, `fyl2x` or theirs, as `long double` functions and `-ffast-math` code do: It gets the true value, rounded, since makers of CPUs estimate these differently. Each goes through the runtime.
- A guest executes `fxsave`, `xsave`, `xsaveopt`, `xsavec`, `fnstenv` or `fnsave`: It sees the fixed CPU. `xsave` and `xrstor` keep AVX-512's registers where Intel does.
- A guest executes `xbegin`: The transaction aborts at once.
- A guest jumps to 32-bit code, or executes a jump of 16 bits, `wrpkru`, or an instruction of AMX or APX: It gets SIGILL.
