# Counted cores held one lock at the same time

- **Found by:** a model's test of the release.
- **How it showed:** 4,860 µs of work under one lock took as little as 1,550.
- **Cause:** A thread runs up to a quantum ahead, so another took a lock that was freed only in its future.
- **Fix:** On several counted cores translated code stops at each atomic instruction, and those are made in the order of their times. A release by a plain store is noticed at the holder's next stop, and rivals wait until then. `sched/atomics.hpp` has the rules. An atomic instruction that changes nothing costs as much as `pause`, as a cache line's trip does; at one instruction's cost a bare spin would switch threads every 0.4 ns.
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
- **Left as it is:** A hand-over with no atomic instruction at all, as of a token round a ring, can be seen up to a quantum early. Translated code would have to log every store, or every spinning thread be stepped. Neither was tried.
