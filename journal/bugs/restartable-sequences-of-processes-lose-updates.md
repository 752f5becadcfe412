# Restartable sequences of forked processes lost updates

- **Found by:** a model's test of [the fix for early stores](restartable-sequence-stores-early.md), which uncovered it.
- **How it showed:** Five processes on three counted cores lost up to 348 of 7,500 additions to their cores' counters.
- **Cause:** A parent that moved while it paid for `fork` had yet to be told. Its child got the new core, and memory that named the old one. That was harmless while no sequence could wait.
- **Fix:** The child inherits that it must be told. Our first guesses were paths that miss an abort, but single steps lost just as many.
- **Test:** `test_a_child_knows_its_core_though_its_parent_moved_as_it_forked` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** None.
