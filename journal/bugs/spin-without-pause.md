# A sequence lock's reader, and Go's sweeper, met the watchdog

- **Found by:** a model's test of threads that spin, against 682950d.
- **How it showed:** a reader that spins with no `pause` while the sequence is odd failed the run, where 682950d completed it. A Go program with
  `GOMAXPROCS(4)` failed in `bgsweep`, on 682950d too.
- **Cause:** [the rescue of a starved waiter](spin-lock-starves.md) ended the writer's turn between two calls, and all other threads then had whole turns.
  Go's sweeper waits for another thread in a round that is long, and takes and frees locks, so it did not count as [a loop that changes nothing](spin-wait-fails-run.md).
- **Fix:** the interrupted thread only lends its turn, to one starved waiter. That takes single steps, and gives the turn back after 8 calls, or 256 branches
  without one. A round may have 512 instructions, and change memory if it changes it back, which a 64-bit hash of the changed bytes shows. It yields at a
  point that is drawn from the virtual time, since a fixed one might lie under a lock.
- **Test:** `test_a_thread_that_spins_lets_the_other_run[sequence_lock]` and `test_so_does_one_that_undoes_what_it_changes` in `tests/e2e/execution/test_program_state.py`.
- **Cost:** the reader's program took 1.5 s, 1.1 s on 682950d, and 6.7 s with only the search for bare spins; one run each. A thread that computes with integers
  alone beside another takes up to 1,536 single steps in each 0.1 s, in place of 192.
- **What is left:** the waiter too is stopped between calls when its branches run out. If it is then inside a section for which the lender spins, and that spin
  counts, the run [fails by name](spin-that-counts.md). Stepping both threads until one makes a call would have no bound.
