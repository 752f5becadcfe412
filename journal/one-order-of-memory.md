# One order of memory on counted cores

## The problem

A counted thread ran up to a quantum ahead of the others, loads and stores included. Rules for spin, ticket, queue and array locks hid that, one shape at a time, in 400 lines and a rehearsal.
A ring with no atomic instruction still passed 9,720 µs of work in 6,770. [Its page](bugs/critical-sections-overlap-in-time.md) has those rules, and one more that failed.

## Options

| Way | Outcome |
|---|---|
| Log the times of stores | Not built. A reader that has run ahead stays late, whatever the log says. |
| Single steps, paying before each access | Right. It is kept as the tests' reference: `SLOWLIGHT_TEST_WITHOUT=quanta`. |
| **Translated code tests the count before each access, and stops only if something lies behind** | Chosen. It gives the reference's digests. |
| The same with one budget, so that loops stop too | Not built. It needs no drawn deadline, but threads that compute in registers would switch in every round. |
| Leave out `push`, `pop`, `call` and `ret` | Not built. It is right for sound programs only, and so a guess. |
| Stamp cache lines, and undo the thread that is ahead | Not built. [Looking ahead](noted-accesses.md) does its job. |

## What keeps it exact

- A wait at an access changes nothing unless somebody acts during it. So a thread may wait for a horizon, or before every access, and meet its signals at the same places.
  That holds only since an access also uses up a drawn deadline. Otherwise a wait for a horizon would move the clock past one.
- For the same reason a try at skipping ends the free accesses, so that it begins at the same one in every placement.
- A process that shares only a mapping waits only at accesses to that. Its others stop and are stepped, which is far cheaper than a change of real process.
- Exact times bring back rhythms: a waiter that pauses could meet the holder at one place for ever. A random pause would stop loops from being skipped, so each thread's pause is longer by a fixed, seeded part of an instruction.
  The stalls of `starving.hpp` stay, since reads of a clock put every thread on one grid of 2 ns.

## The cost, before [looking ahead](noted-accesses.md)

Wall seconds with four counted cores, on a crowded machine. Each range is of three alternating runs. A sort is `qsort` of 200 numbers, and 0.2 s of each figure is the launch.

| Work | Before | After |
|---|---|---|
| One thread, 20,000 sorts | 0.78 to 1.06 | 0.74 to 0.91 |
| The same after a second thread has ended | 0.92 to 0.96 | 0.92 to 1.13 |
| Two processes that share nothing, 2,000 sorts each | 0.36 to 0.48 | 0.35 to 0.39 |
| Two threads that count in registers | 0.23 to 0.32 | 0.20 to 0.23 |
| Two threads, 200 sorts each | 0.19 to 0.26 | 1.50 to 1.78 |
| Two processes with an idle shared mapping, likewise | 0.26 to 0.35 | 0.87 to 1.13 |
| The ring of four threads, 19 ms of virtual time (one run) | 0.7 | 46 |

So two threads side by side take 85 ns for an instruction, which is about a hundred times what one takes alone. The ring now takes 9,786 and 9,763 µs for its 9,720 of work.
Its three spinners make 144 million switches at 320 ns each. Of that, 58% saves and loads vector registers, which few of those instructions use. Drawing the deadline again at each stop took 17%, and it is now kept.
A spinner that slept until a store to what it reads would spare nearly all of those switches.

## The rules in full

- A string copy or fill takes effect in parts of 256 repetitions. No other thread acts during a restartable sequence.
- An atomic instruction is an access like any other; [it once cost a `pause`](bugs/unchanged-atomic-costs-a-pause.md) if it changed nothing. Each thread's `pause` is longer by a seeded part of an instruction, so that no waiter keeps step with a holder.
- After a call, a thread may stall for 8 ns at a drawn store and then catch up, so that others can see a value that lasts only between two calls.

A thread that runs alone pays only for a test before each access. A process that has never had a second thread or a shared mapping pays nothing, nor does any on one core.
