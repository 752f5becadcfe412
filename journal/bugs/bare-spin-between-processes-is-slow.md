# A bare spin lock between processes was very slow to emulate

- **Found by:** a model's comparison with the last release.
- **How it showed:** Three processes at a lock in a shared page took 25 s for each virtual millisecond.
- **Cause:** A [look ahead](../noted-accesses.md) tried only the threads of one address space. So each try at the lock gave the turn to another real process.
- **Fix:** The look visits each thread's own process, and lies in the block for that. It needs no stack of its own, since it never returns and so can take the acting thread's along. Private words are told apart by their process: forked ones use the same addresses.
- **Gain:** The lock now takes as long as one with a `pause`. Two processes that sort beside an idle shared page took 13.2 s of CPU time, and now 5.0; two threads take 2.7, and one does both shares in 0.4. Each was run once, on a crowded machine.
- **Test:** `test_a_long_wait_of_theirs_is_foreseen` in `tests/e2e/execution/test_drawn_threads.py`. The one before it compares drawn locks with single steps.
- **Cost:** Half a megabyte on a host whose processes compete so. Beside RDMA no look visits, since a NIC's stores may be waiting for a process's next turn.
