# Memory that had been a UMEM stayed shared

- **Found by:** a model's reading of the code, and a comparison with a native run
- **How it showed:** A child of `fork` overwrote its parent's heap, long after the socket was closed and the UMEM freed.
- **Cause:** Registering replaced private pages by a shared mapping of the host's block, and nothing undid that.
- **Fix:** Such a mapping is marked as *lent* (`memory/lent_pages.hpp`). Once no socket has it, it becomes private before `fork`, `madvise`, `mremap` or another registration. The kernel's own release was no place for that: it comes late, and in any process. A child also gets a copy of a UMEM in use, as on Linux, or the two would still share it after the socket's end.
- **Test:** `tests/bpf/test_bpf_tools.py`, `test_a_child_gets_a_copy_of_what_is_or_was_a_umem` and `test_what_was_a_umem_can_be...`
- **Cost:** `fork` copies a UMEM. `/proc/PID/maps` shows it as shared until it is taken back.
