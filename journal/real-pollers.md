# Real pollers

## The problem

mutilate spins by default, and cost 75 times what it does when it blocks. [The proof](skipping-polling-loops.md) knew only values that rise evenly. With four connections its round has 1,100 instructions and takes 40 virtual ns:

| It does | Which stopped the proof because |
|---|---|
| `timerfd_settime`, on a timer that is off already | The call succeeds, so it ended each spell of polling, and no proof was even tried |
| `clock_gettime`, and divides by 1,000 | Division has no slope |
| `gettimeofday` | That had one only over whole microseconds, which are 27,000 steps |
| Makes a `double` of that, and compares with `ucomisd` and `jp` | Vectors were not followed, and parity could not be tested |

## The decisions

- **What a round writes before it reads it is dead,** and need follow no line. Two real rounds come after every skip anyway, and put it right.
- **A dead value may be a curve:** a line that has gone through monotone steps with constants. The runtime can work out its value in any round, with the CPU's own arithmetic for doubles, so bisection finds the first round in which a comparison differs.
  Where a curve meets an instruction that is not followed, the skip ends before the curve changes. So a clock in milliseconds may be used in any way.
- **An idle call stays a useful one.** Counting it as fruitless would have been simpler, but would move the recorded times of calls. It only starts a proof.
- **A round that changes nothing is kept,** with the words that it read and the ranges of its curves. A word that is only compared with a curve, as a deadline is, may change.
  To use it again takes a comparison of those words, and one real round, which shows that the same calls find nothing at the same times.

All of this is for a thread that is alone. Several counted threads are moved on in the middle of their rounds, where nothing is dead.

## What each gains

Four clients send 10,000 requests a second each, to four memcached servers, on one worker thread of a crowded Zen 5 machine. These are single runs, and core-µs for a request, less the launch.

| Build | Spinning | Blocking |
|---|---|---|
| Curves, with the old table of steps | 3,800 | 30 |
| A table of steps that hosts no longer fill with copies | 460 | |
| Kept rounds | 55 | |

Whole runs of `bench/programs.py` on four cores, with the launch. The first is one run, and the others the medians of three. Spinning has one digest.

| Case | Wall s | CPU s |
|---|---|---|
| Spinning, before | 18.2 | 55.1 |
| Spinning | 2.73 (2.58–2.80) | 6.49 (6.17–7.14) |
| Blocking | 2.43 (2.24–2.45) | 4.79 (4.01–5.04) |

So spinning costs 1.4 times what blocking does, where it cost 11.5 times in this case. The figure of 75 was of another set-up, and was not measured again.

## What failed

- **The table of known steps was far too small, for a reason that took three guesses.** A better hash changed nothing. A host that asks the worker lets the others of its process run, and equal programs then ask for the same step.
  Each put in its own copy, so four hosts needed 4,184 places of 4,096. A host now looks again after it has asked.
- **A proof for each wait is too dear.** A step takes 55 ns and a real instruction 0.4, so a proof costs as much as 140 rounds, and a request has three or more waits.
- **Keeping short proofs.** Over a few rounds a curve seems steady, and the proof then holds for that value alone. libevent spends the last microsecond of each wait so, and those 25 rounds are really made.

## What is left

eRPC and testpmd were [profiled later](bounds-of-sparse-and-threaded-hosts.md#pollers). They run on counted CPUs, where a single thread now has curves too, but no kept rounds and no idle calls. A loop with four or more fruitless calls between two idle ones is not skipped,
since the meter of calls would have to be moved on. With many connections there are more kinds of round than the 96 that are kept. `poll`, `select` and Linux's sockets still stop a proof.
