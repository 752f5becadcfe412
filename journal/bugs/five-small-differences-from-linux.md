# Five small differences from Linux

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** `mprotect` across a gap changed nothing, `F_GETLK` named the lock that was taken first, `/proc/TID` was missing, `int1` and `int $4` had wrong trap numbers, and the `vsyscall` page faults.
- **Cause:** Each was a corner that the runtime had simplified.
- **Fix:** `mprotect` changes what lies before the gap. An owner's locks lie together, the lowest first. A thread's folder is found by name, but not listed.
- **Test:** `test_calls_agree_with_linux` in `tests/e2e/programs/test_fine_print.py`.
- **Cost:** None.

`int1` and `int $4` now stop translated code with their own traps. The `vsyscall` page still faults, as under `vsyscall=none`, and is listed as unsupported. The same file tests both.
