# Notes in place of single steps

## The problem

Two things needed to see each access, and both paid for a stop or more.

- **Starving threads.** A timeout beside another thread starts up to 32,768 steps, and each unknown instruction was a trip to the worker. That was most of the time of Go's HTTP server and clients.
- **[One order of memory](one-order-of-memory.md).** Counted threads side by side switched at nearly every access. A ring of four took 49 s, and the release, which was wrong, under one.

## One mechanism

Before an access, translated code jumps to the runtime with the place of a *note*, which has the instruction's operands. The runtime saves the general registers, runs C++, and jumps back.
It has no lookup, no `popf` and no trip to the worker, and all logic stays in the one place that steps use too. What no note can tell, such as a string copy, is still a step.

| Option | Outcome |
|---|---|
| Share decoded steps between processes | Not built. It would spare the trips, and leave 55 ns for every instruction. |
| Test a table of stamps in line | Not built. It needs a tag and no flags, so about ten instructions for each access, and each client would need code of its own. |
| **A jump to C++** | Chosen |

Starving runs a second translation of the files, with its own directory. It counts its steps by the count of instructions, so it stops following a thread just where it did. Generated code is still stepped.

## Looking ahead on counted cores

The plan was to let a thread run ahead for real, and undo it when another conflicts. Then every call, event and device must know of threads that are ahead, and a thread must be run again to a time in the past.

Instead each thread has a *trial*, alone, which is undone at once. The first time at which one has changed a word and another has touched it ends the look, as does a call or an event. Up to then all accesses are free,
and the threads run through the usual scheduler. So code runs twice, but nothing outside `exec/foresight.cpp` can meet a guess, and a look may end early for any reason.

- **Words, not lines,** so neighbours in a cache line do not conflict. Views of one page are known by the page.
- **A store that changes nothing is a load.** Otherwise three waiters at a test-and-set lock would conflict with each other.
- **A trial that comes back to its state spins,** and the thread then leaves out whole rounds up to the look's end. That is the sleep until a store.
- **A deadline within a look is no switch,** since nothing can happen there.

## Results

Wall seconds of `bench/programs.py` on four cores of a crowded Zen 5 machine, with the launch. Ranges are of three alternating runs, and the rest are single ones. The release is abcc1e7c,
which is wrong for the last three. Each digest is that of the build before.

| Case | Release | Before | After |
|---|---|---|---|
| Go, 16 servers and 16 clients | 15.4 (14.8–15.8) | 10.2, 11.5 | 3.64 (3.28–4.40) |
| A token goes round four threads | 0.97 (0.87–1.10) | 49.4 | 1.40 (1.26–1.46) |
| A pipeline of rings, 256 bytes a message | 0.23 | 1.71 | 0.67 |
| Two threads sort | 0.45 | 15.3 | 2.56 |

Go gains by the notes alone, and the others by looking ahead. In CPU time Go gains 2.4 times over the release, and the token takes 1.7 times the release's. Every instruction of a thread that works is run twice, once with notes,
so such threads stay at three to six times the release's time. Each handover of the token also takes five switches of all registers for the trials, and five for the real run.

## What failed

`[[gnu::flatten]]` on the handler of notes reached the whole executor through the end of a trial. The link then took minutes, and once did not end.

**Looking ahead first gave one experiment several digests.** The record check found it in one of 359 cases: verbs from three threads on four counted cores, where one post came a picosecond late.
A thread that is woken in vain twice makes its waker give way, which takes that picosecond. During an event the waker was taken to be the current thread, and that is whichever last waited, so a wait did leave a trace.
On cores an event now has no waker. Four seeds in 24 of that experiment had differed. Now 85 seeds agree under three kinds of horizon, and the eight that were also run by single steps agree with those.
Wrong guesses were the rounds that a spin leaves out, and the deadlines that are not paid.

## What is left

A look [visits other processes](bugs/bare-spin-between-processes-is-slow.md), but not on a host with RDMA. Hosts with niceness get none, since their times round. A trial ends at any call, even a read of the clock.
