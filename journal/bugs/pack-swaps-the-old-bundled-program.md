# A pack swapped an old bundled program for today's

- **Found by:** packing an upgraded sweep
- **How it showed:** No digest matched.
- **Cause:** Bundled programs were left out unseen.
- **Fix:** One that differs from this release's is refused by name. Packing it would change its path, which it can see.
- **Test:** `tests/e2e/sweeps/test_packed_files.py`, `test_a_bundled_program_that_the_reader_will_not_have_is_refused`
- **Cost:** Such a sweep must be run again from its experiment's file.
- **Its script gives no verdict now, and that is right.** Its set-up expects `sweep` of 0.2.0's folder to exit with 0. That sweep [uses today's bundled programs](afresh-run-keeps-the-releases-players.md), says that the digest differs, and so exits with 1. The remaining steps were run singly: `pack` succeeds, and the pack gives that sweep's digest, which is also that of a sweep from the experiment's file.
