# A restore still triples the memory of a server that writes to its table between forks

- **Found by:** an independent test of restored forks.
- **How it showed, and cause:** see `tests/faults/known_bugs/recovery/restore-splits-staggered-forks/README.md`.
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
