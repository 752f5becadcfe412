# Counted cores held one lock at the same time

[One order of memory](../one-order-of-memory.md) has replaced all the rules below, and mended the ring.

- **Found by:** a model's test of the release.
- **How it showed:** 4,860 µs of work under one lock took as little as 1,550.
- **Cause:** A thread runs up to a quantum ahead, so another took a lock that was freed only in its future.
- **Fix:** On several counted cores translated code stops at each atomic instruction, and those are made in the order of their times. A release by a plain store is noticed at the holder's next stop, and rivals wait until then. An atomic instruction that changes nothing costs as much as `pause`, as a cache line's trip does; at one instruction's cost a bare spin would switch threads every 0.4 ns.
- **Test:** `test_critical_sections_on_counted_cores_follow_one_another` in `tests/e2e/execution/test_locks.py`.
- **Cost:** Two stops for each atomic instruction on such hosts.

## Ticket and queue locks

- **How it showed:** A ticket lock around 101 ns of straight code passed 4,860 µs of work in 1,237. No thread ever spun: each found the lock freed, in its future.
- **Fix:** The 32 instructions after an atomic one are single steps, unless it changed its word from or to zero. Their loads wait for other threads' stores as atomic instructions do. That work now takes 4,908 µs. The first version missed a CLH lock, whose holder stores to a word that nobody has loaded, so the node that an exchange publishes is remembered too.
- **Test:** `test_so_they_do_if_the_lock_is_taken_by_a_plain_load`, in the same file.
- **Cost:** Those steps, and more stops for a thread that waits. Four threads that add to one counter every 400 instructions ran 5 to 8 times slower. Such a load waits until the writer's next stop, which may be up to a quantum after its store.

## Array locks, and waits that back off

- **How it showed:** An array lock passed that work in 1,241 µs. A ticket lock with proportional back-off passed 810 µs of work in 578.
- **Cause:** The holder of the first stores to a word that nobody has loaded. A waiter of the second loads again only after the 32 steps.
- **Fix:** The host follows the addresses that each load takes after atomic instructions on one word, and a thread also remembers the next and the lowest of them. The rehearsal of [a load](load-after-atomic-waits-for-a-stranger.md) measures its wait's round, and the steps then cover that. The two now take 4,908 and 820 µs.
- **Test:** The last three kinds of `test_so_they_do_if_the_lock_is_taken_by_a_plain_load`.
- **Cost:** A contended wait that backs off runs in single steps.

## A ring with no atomic instruction: tried in vain

- **How it shows:** A token that goes round by plain loads and stores passes 9,720 µs of work in 6,770.
- **What was built:** A thread whose registers were the same at two deadlines in a row counted as spinning. It took the 32 single steps that follow an atomic instruction, which found its awaited word, and the rules above did the rest. That was about 20 lines.
- **What it gave:** The bug's script passed, with 9,778 µs or more. So did `test_locks.py`, `test_hot_code.py` and 24 seeds of `test_drawn_threads.py`. Other rings, in µs:

| Four threads, 202 ns of straight code each | Least possible | Without | With |
|---|---|---|---|
| A bare wait | 810 | 575 | 825 |
| It pauses | 810 | 540 | 825 |
| It also reads a flag for stopping | 810 | 575 | 558 |
| It calls an empty function | 810 | 575 | 557 |
| It counts its rounds | 810 | 575 | 575 |
| It reads the clock | 810 | 223 | 223 |
| Two threads, a loop of 40 ns each | 162 | 684 | 211 |

- **Why it was dropped:** It mended only the barest waits, and it made results depend on skipping. A wait with 12 calls in each round, in a ring whose holders sometimes sleep, ended at 8,110,612 ns with skipping and at 8,117,912 without. Such a loop has many places to stop, so two stops agree only by chance, which may fall into a stretch that is skipped.
- **What a fix needs:** The time of each store, whatever the reader does. So translated code would have to log its stores. That was not tried.
- **Test:** The rings of `tests/e2e/execution/test_drawn_threads.py`.
