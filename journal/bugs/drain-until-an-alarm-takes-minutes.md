# A counting drain that an alarm ends still holds the run for over a minute

- **Found by:** an independent test of the end of programs.
- **How it showed, and cause:** see [its case](../../tests/faults/known_bugs/programs/drain-until-an-alarm-takes-minutes/README.md).
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
