# Patching guests' code

The patcher has since given way to [the translator](one-way-to-run-guests.md).

**Problem.** A trapped system call costs about 2.2 µs, and a transport makes several for each packet. `rdrand`, `rdseed`,
`rdpid` and `xgetbv` cannot be made to trap at all, and `cpuid` only on some CPUs. Both need the program's code changed,
and changing the wrong byte corrupts a program silently.

## Finding instructions

| Option | Outcome |
|---|---|
| Match bytes, or disassemble the whole text section | Rejected on evidence. `objdump -d` finds two `cpuid` and one `rdtsc` in Debian 12's libcrypto that are really entries of tables kept in `.text`. Patching them would break the arithmetic that uses those tables. |
| Sweep each function that the unwind tables list | Misses nothing that a compiler makes, but a table inside a hand-written function usually decodes without error. |
| **Follow control flow from each known function's start** | Chosen. Code behind an indirect jump is added if it decodes cleanly and nothing takes its address. |

I expected symbols and unwind tables to cover every real site. They did not: GnuTLS has three `cpuid` in an assembly
function with neither. Following direct calls from known functions finds it.

I also trusted every unwind entry to start at an instruction. glibc's entry for its signal return starts one byte early on
purpose, and the first program with a signal handler died of SIGILL. Such entries are now skipped.

Only functions that contain the bytes of a site are decoded, which keeps libc to about 30 ms, once for each worker.

Code that no known function reaches has [a guard](guarded-code.md) instead.

## Making room for a jump

`syscall` has two bytes and a jump needs five. Overwriting the site and what follows is the usual way, and breaks when
anything jumps into those bytes. Instead the jump replaces instructions *before* the site, and the stub repeats them. The
site stays, so a path that the analysis missed traps and is still right, and a restarted call can run the true
instruction again. Several short instructions are replaced only if no direct jump in the whole file lands among them and
the function has no indirect jump.

| File (Debian 12) | Sites by `objdump` | Reached without a trap | Time |
|---|---|---|---|
| libc.so.6 | 528 | 523 | 31 ms |
| ld-linux-x86-64.so.2 | 67 | 64 | 11 ms |
| sockperf (`rdtsc`) | 1,570 | 1,570 | 215 ms |

Matching only `mov $n, %eax; syscall` covers 436 of libc's sites, and misses `read` and `syscall()`.

The other instructions are rare, so one byte of each becomes `hlt`, and the fault handler decodes the rest.

## Where stubs live

Adding a segment to the ELF file would let the ordinary loader map the stubs, but then a program that reads its own
file would see changed bytes. Patching each process's private pages would cost every guest a copy of most of libc's
text. So the worker writes one file of stubs and patched text for each distance between the two. All processes have one
layout, so in practice there is one distance and one file.
