# A checkpoint gave every forked child its own copy of its parent's memory

- **Found by:** a test of recovery on real processes
- **How it showed:** 64 MiB that 17 processes shared became 1.1 GiB.
- **Cause:** `process_vm_readv` pins pages, and Linux unshares a page before it pins it.
- **Fix:** A range with any shared page is read through `/proc/PID/mem`. The same run now takes 95 MiB.
- **Test:** `tests/e2e/recovery/test_checkpoint_memory.py`, `test_a_checkpoint_and_its_restore_leave_forked_memory_shared`
- **Cost:** One read of `pagemap` for each range, and shared pages are copied twice.

## And so did a restore

- **Cause:** Each process came from the zygote, and was sent all its pages.
- **Fix:** One process is spawned, and forks the others, having first taken on the pages that the child has in common with any other (`supervisor/restore_steps.hpp`).
  It was feared that guests could tell by `mremap`, since Linux does not join inherited mappings with later ones. They cannot: the runtime answers from its own record, and moves real mappings piece by piece.
- **Test:** The same, which now kills the worker. `Checkpoint.forked_processes_each_get_their_own_view_of_memory_back` guards the contents.
- **Cost:** A restore holds about 32 bytes for each shared page. The forker has one page at an address, so where two groups of processes each share another page there, and their forks interleave, a page can come back more than once.
