# The end of a program: one grace, and one bound on work

The units and the back-off below were later replaced: see [the lost report](bugs/slow-handler-loses-report.md).

## The problem

After the final SIGTERM, nothing tells a program that is slow to finish from one that will serve for ever. Overtime tried to, with eight limits, output
held back on trial, and a look at the stack to see whether a handler still ran. Each fix added a rule, and it still
[hid a crash](bugs/overtime-crash-hidden.md) and [failed a correct program](bugs/longjmp-unseen.md).

## The rule

Every program gets 164 virtual seconds, which was overtime's longest, and all that it writes is kept. Its work is counted, and at ten million units it is
killed and fails the run. No verdict depends on what it seems to be doing.

| Choice | Why |
|---|---|
| Work is counted for each program, with its descendants | Counted by host, one that floods would cut off its neighbour's report. Counted by process, a loop of forks would never meet the bound. |
| Ten million | Overtime's limit of useful calls, so what finished then finishes now. |
| A packet is a unit, and so are 100 bytes of output | One call can send a thousand packets or write a gigabyte. The bound then allows 1 GB, about what a host's files may hold. |
| A thread or process is 500 | A shell that forks every 10 ms stays near the bound, and a bare loop of forks ends after 20,000. |
| The first 5 million units are exact | A handler that counts its polls, or stamps rows in memory, gets to its report. See below. |
| Back-off is by thread, and grows linearly. A unit of other work takes ten steps back. | A poller with a tick settles at ten polls for each unit, and reaches the grace's end. A logger that stamps its lines hardly backs off, and meets the bound. |
| A program that ignores the signal has the same grace | It had 10 ms, so `trap '' TERM; work; report` lost its report in a complete run. |

## What failed

The first back-off (8e50fc2) began after 100,000 units, with steps of 100 ns for `EAGAIN` and 1 ns for the rest, and any useful call restarted it.
It was cheap, and wrong in both directions:

| After the signal | b8686d2 | 8e50fc2 | Now |
|---|---|---|---|
| 200,000 empty `recv`, or a million clock reads, then a report | Reported | **A complete run without the report** | Reported |
| Polls for ever, and prints every 1 or 10 ms | Named | **Failed the run** | Named |

A loop that counts looks like an endless one until it ends, so only running it helps. That costs a host that polls for ever 0.14 to 0.2 s, against
0.02 to 0.04 s at 8e50fc2. At b8686d2 it was 1.3 s if the program caught the signal, and 0.02 s if it ignored it.
A poller that prints every 100 µs still meets the bound.

## Weighed, by arithmetic, and not built

- **`host.poll_backoff`'s rule**, which overtime used. It grows exponentially, so a handler that tries 2,600 empty sockets in a row would use up the grace.
  Its count is the host's and restarts at every timer, so a poller beside a 1 ms tick would meet the bound. And it does not stretch sleeps, so a loop on
  `usleep(2)` would too.
- **A bound that shrinks with the number of hosts.** A program that passed a small trial would then fail at the end of the large run.
- **Failing whatever is left after 164 s.** That refuses correct programs that never exit. So a handler that sleeps for 1,000 s is now only named,
  where overtime failed the run.

## Measured

These are 8e50fc2's, so add the cost above to the last four rows, which alone come near 5 million calls.
CPU seconds of the whole run, user and system, on four cores of a busy machine, one run each. The program catches the signal and loops for ever. Hosts share processes by 16.

| Loop | 64 hosts, b8686d2 | 64 hosts | 4,096 hosts |
|---|---|---|---|
| `pause` | | | 4.9 (2.0 s of wall time) |
| `usleep` of 1 s | | | 6.1 (2.9 s) |
| of 10 ms | | | 10.1 (4.4 s) |
| of 1 ms | 1.6 | 1.2 | 42 (14 s) |
| of 2 µs | 5.7 | 3.2 | |
| `recv` without waiting | 105 | 1.2 | 25 (6.7 s) |
| `clock_gettime` | 153 | 2.4 | |
| `poll` without waiting | 247 | 2.3 | |

One host that meets the bound takes 4.3 s by sending, and 19 s and 3.8 GB of memory by printing its gigabyte. That is paid for each such host, also
where the first has already failed the run: skipping the others would make `crash/` depend on the placement.

Programs that ignore the signal are the ones that cost more than before, since they were ended after 10 ms.

A shell that traps the signal and loops on `sleep 0.1` costs 2.3 s a host (146 s for 64), all of it for 1,640 processes. One such host took 2.1 s at b8686d2, and 2.6 s now.

## The grace and the bound in full

Every program then has a grace of 164 s of virtual time, whether it handles the signal or ignores it, and all that it writes is kept.
One that is still there after that is ended and named under `unsupported_calls`, and the run is complete. Nothing tells such a program from one that
would have reported later, so a handler must not wait longer than that, or poll more than 5 million times.

The grace has a bound on work, which a program shares with the processes that it starts. A call, a packet sent and 100 bytes of output each count as one unit,
and a new thread or process as 500. So the outcome is the same on any machine.

| Work since the signal | Then |
|---|---|
| 5 million | Polling backs off: each [fruitless call](../docs/programs.md#busy-polling) or sleep of a thread takes 100 ns more than its last, and each other unit takes 1 µs off again. So a program that mostly polls soon reaches the end of its grace. |
| 10 million | The program is killed. Its output may lack its end, so the run fails, unless its `expect` is `SIGKILL` or `any`. |

A program that never exits is emulated through its whole grace. That takes about 10 ms of CPU time for each host that wakes a thousand times a second,
0.2 s for one that never sleeps, and 2 s for a shell that starts ten processes a second. Meeting the bound takes seconds too, and fails the run,
so let a program that sends, logs or forks without pause exit at the signal.

## The bounds in full

Every program then has 164 s of virtual time to exit, and all that it writes is kept. One that still waits after that is ended, and named under `unsupported_calls`.
A thread that polls in vain 5 million times in the meantime sleeps ever longer at each poll, so that the 164 s soon pass. Its program's work takes that back.
A loop that counts its polls first gets as many as a real host makes in a minute: at most 187 million calls, or 3 billion clock reads. If it also ends at a set time, or its process has set an alarm, it gets as many as that host makes until then.

That work is bounded by about a minute of a real host. A call that achieves something counts as 320 ns, a packet as 1.5 µs, a byte of output as 60 ns, and a new thread or process as 3 ms.
Apart from that, each counted thread may execute 444 billion instructions. A program that exceeds either, or works throughout the last of its 164 s, is killed.
That fails the run unless its `expect` is `SIGKILL` or `any`.

If the failure follows the SIGTERM that ends the run, `crash/` also has the files of each host that wrote something after that signal.
