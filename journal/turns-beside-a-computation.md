# Turns beside a computation

## The problem

A thread that has made no call for 4 million instructions lets the others go first, which ends a spin that counts. But their calls moved the clock. Beside a thread that polled,
a computation took 284 µs where it should take 10 ns, and more the longer it was.

Nothing tells a computation from such a spin, so one rule must serve both.

## Options

Only the last was built.

| Rule | Against it |
|---|---|
| Yield only if the loop is proven endless | The loop in Java's pool draws random numbers, and cannot be proven. |
| Others run only up to their next call | A new thread makes several calls before it sets any flag. |
| Only fruitless calls are free | A loop that polls with one useful call, or sends without pause, still adds time for each turn. |
| Double the wait after each turn | The time still grows, and two spins that hand over to each other would wait twice as long each time. |
| All calls are free | A thread would do real work at no cost. |
| All calls are owed | A poller would be blind afterwards, for a time that grows with the computation. |
| **The clock stands still. Polls are free, and other calls are owed.** | A poller reads the same time more than once. |

While the clock is held, the host's `call_cost` is zero, so the rule sits in the paths for free calls and for a waiting rival, and no usual call pays for it.

A bare spin with a long round may not recur within one turn, and would then hold the clock for ever. So a thread is watched just before its first such turn, and before every sixteenth.
A stopped process does not hold the clock.

## What changes

A loop that counts while it awaits a time now always meets the watchdog, as it did patched. Beside a poller it had crept on.

## Waits that count, and hand over often

Two threads that count while they wait for each other used a whole turn for each handover, so the watchdog failed a sound queue after 72,000.

| Rule | Against it |
|---|---|
| The watchdog starts afresh at each turn | Two endless loops would never end. |
| A proven loop yields at once, or pays for a call as a spin does | A long sum is proven too. It would take time, and 64 times as much on cores. |
| Shorter turns for a thread whose inputs have changed meanwhile | A guess, which would move the times of computations. |
| **The rounds to the turn's end are skipped, and the watchdog counts only those that are made.** | A loop that is not simple gains nothing. |

Only the last was built. It uses the proof for polling loops, and counters end as if every round were made. A turn then costs about two slices for 65.

## Logging in a long turn

Writes to files are free, so 20,000 added lines were a computation, which ended a turn and swapped two threads' sends. Nothing tells a program's own instructions from those that format its lines.

- Starting the count afresh at each write was not built. It mends that case and breaks the opposite one, in which the original's turn does end and the logged one then does not.
- So a rebuilt program's replay asks, at the end of each long turn, whether the original ended one of that thread at that time, and as often. No result moves.
  The original is replayed only at the first such question, and nothing is stored for it.

Two new runs, with and without such logging, can still differ in the order of their threads.

At first both kinds of try shared one back-off. A traced replay skips no polls, so it then skipped other turns than the run had, paid another price for a long computation, and diverged. Each kind now has its own.

## The rules in full

Threads are seldom interrupted between calls, so data races that need two CPUs hardly happen here. A loop such as `while (!flag);`, which changes nothing, waits for the next event.
Several such loops wait together, unless one changes for a moment what another reads. A long round must fit `host.watchdog` some 30,000 times.
A loop that counts its rounds is taken for a computation, which takes no time. To wait for a packet or a time, such a loop must make a call, execute `pause`
or run on a counted CPU. Otherwise `host.watchdog` fails the run.
It can wait for another thread. If it is simple, the rest of each turn is skipped, so the default watchdog allows over two million handovers with no call between; otherwise 72,000.

Beside a computation, other threads' calls take effect while the clock stands still, and are paid for afterwards; mere polls are free. The longer it lasts, the more calls they get, so a loop that counts can wait for their work. On several cores those calls move the clock, so a computation of billions of instructions beside them takes some time.

Where computation is free, a thread that computes beside another pays for one call in every 4 million instructions. It may be waiting for that thread in a loop that counts,
so beyond 1.5 billion instructions without a call it pays for ever more, up to 1,024 calls: at 10 ns a call, 4 billion take about 40 µs, and 40 billion 40 ms. Rounds that are skipped do not add to that price.

Nor does logging change the order of threads. A turn that lasts 4 million instructions ends only where the original's did. To learn that, the replay also runs the original,
in the folder `original`, when such a turn first comes. A turn that it extends still ends after 8 million instructions without a write, or 17 billion in all.
