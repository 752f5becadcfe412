# After `/usr/local` and `/usr`, the project's own `../traces` silently misses

- **Found by:** an independent test of the fixes of shortened paths.
- **How it showed, and cause:** see [its case](../../tests/faults/known_bugs/inputs/list-of-prefixes-hides-a-shown-folder/README.md).
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
