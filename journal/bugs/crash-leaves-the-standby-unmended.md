# After a program's crash a standby neither mends nor names damage in its folder

- **Found by:** an independent test of the read-back after a crash.
- **How it showed, and cause:** see `tests/faults/known_bugs/standby/crash-leaves-the-standby-unmended/README.md`.
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
