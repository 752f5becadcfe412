# Skipping polling loops exactly

## The problem

A host that polls makes 100 million calls for each virtual second. `host.poll_backoff` is fast but changes times.
The proof for bare spins needs a state that recurs, and a loop that counts its rounds or reads the clock has none.

## The proof

If each round adds a constant to every value, the state after any number of rounds is known. One round by single steps
gives a guess at those constants, and the next is followed to check it (`runtime/exec/slopes.hpp`).
The worker describes each instruction with Zydis, so the runtime decodes nothing.

- **Memory is tracked by aligned words.** A stack slot is reused at several widths. Any field of a word has a slope of its own for as long as no carry
  crosses its edges, which is one more bound on the rounds, and serves parts of registers too.
- **A call copies the flags to r11,** and parity follows no straight line. So r11 may not be read after a call, and real rounds follow
  each skip and put both right.
- **The host must sleep.** Skipping only up to the horizon would gain a few hundred calls for each proof. So the host reports the end of its proof as
  its next work, and learns of an earlier packet without running it. Its clock is then behind the horizon for the last few rounds, which are proven to send nothing.
- **Tries follow from the program alone,** so a proof goes on across horizons. Otherwise the summary's count of calls would depend on placement.
  Counting skipped calls there too was the alternative, but the warning that polling makes a run slow would then be false.
- **The count of instructions is kept modulo a slice,** so later turns end where they would have.

After a failure the wait for the next try doubles every second time, up to 4,096 slices.

## What it gains

A loop of `recv`, `clock_gettime` and `rdtsc` that waits 0.3 s took 2.3 s of CPU patched. Translated it took 0.2, nearly all of that start-up, and made 2,113 of
its 30 million calls.

2,400 seeded random loops, at three levels of optimization, with counters that wrap, packets, timers and a second's end, gave the
output and digests of patched code. 240 of them are a test. With the bound for positive values removed, one of its six seeds fails.

Hand-written waits in C (GCC at five levels, Clang, static), C++'s `chrono`, Go, Rust, Java and Python gave patched code's digests too,
with the same count of calls on one worker and on three. They took in CPU timers, `fork`, mapped files, UDP, TCP, Linux's stack and SIGTERM.

## What was not skipped

[Real pollers](real-pollers.md) has since added division, floating point and vectors.

Division, floating point and masks other than the low bits, so hardly an interpreter's loop and no conversion to microseconds; `poll` and `select`; Linux's
stack's sockets; counters in shared memory or in vector registers; and two threads that poll side by side.

## The rules in full

- A round has at most 2,048 instructions. It adds the same amounts to the same registers and private memory, or writes them before it reads them.
- It may scale, shift and divide the time or a counter, make a `double` of it, and compare that with a constant, if it keeps no such value for the next round. Any other use ends the skip where that value changes.
- It calls only `clock_gettime`, `gettimeofday`, `ibv_poll_cq`, `sched_yield`, `epoll_wait` and the `recv` family. It may execute `rdtsc` and `pause`.
- On a free CPU it may also set a `timerfd` as it is already, as libevent does, if at most three other calls come in a row. Such a round may have 8,192 instructions.

Under a counted CPU any loop takes time, so none meets `host.watchdog`. Simple loops are skipped exactly, also if they make no call, and
also if up to 128 threads spin at once, provided that none writes a word of memory that another uses. Then none may divide the time, use a `double` of it, or count in vector registers.
If one running thread's loop is not simple, or `call_cost` is below 1 ns, every round of all of them is made.
