# Java's `Math.log` ran by single steps

- **Found by:** a model's test of real runtimes against native runs and an earlier release.
- **How it showed:** 1.5 ms for each call of `log`, `exp` or `sin`.
- **Cause:** HotSpot's stubs hold `rcpps` on paths that are seldom taken, and a page stayed suspect until each had been reached.
- **Fix:** the guard patches an estimate at sight if decoding arrives at it from each of 15 starts that lead anywhere, and all is usual code for 64 bytes before
  and 32 after. Other suspects still wait until they are reached.
- **Test:** `test_nothing_shows_the_maker_of_the_cpu[rare_estimate]` in `tests/e2e/test_program_state.py`, and `test_java_starts_and_computes`.
- **Cost:** A trap for each such estimate. Data that passed that test would be changed by a byte; none has been seen to.
- **Notes:** on OpenJDK 17 and Temurin 25, 100,000 results each of nine functions equal the native ones bit for bit. Those of `pow` have the same sum, and
  some differ in their bits, since it picks a table's row by the estimate.
