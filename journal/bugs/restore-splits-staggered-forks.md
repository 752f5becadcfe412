# A restore tripled the memory of a server that writes to its table between forks

- **Found by:** an independent test of restored forks.
- **How it showed:** 64 children, with 0.6% of a table of 64 MiB rewritten between two forks, took 93 MiB before a recovery and 283 after it.
- **Cause:** The forker has one page at an address, so those that share a page must be forked in a row. Each group of sharers was moved to the front, which split the groups that overlapped it.
- **Fix:** The row grows at either end by the process that has most pages in common with that end. Keeping the order of the slots was not tried: the parent belongs last, and slots are used again.
- **Test:** `test_a_checkpoint_and_its_restore_leave_forked_memory_shared` in `tests/e2e/recovery/test_checkpoint_memory.py`, with 48 children.
- **Cost:** A bit for each process and shared page, and a comparison of each two processes' bits.
