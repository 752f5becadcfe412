# A sweep does not go on in a moved project whose own folder is on the `PATH`

- **Found by:** a check of the manual's conflicts.
- **How it showed, and cause:** see `tests/faults/known_bugs/sweeps/moved-project-on-the-path/README.md`.
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
