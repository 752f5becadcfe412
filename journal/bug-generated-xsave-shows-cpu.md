# A generated `xsave` showed the real CPU

- **Found by:** a lead from the manual's caveats.
- **How it showed:** generated `fxsave`, `xsave`, `xsaveopt`, `fnstenv` and `fnsave` stored the real CPU's MXCSR mask and x87 pointers, which differ between makers.
- **Cause:** the guard's search left them out, since Java's lie unreached beside its hottest code, and would have kept those pages stepping.
- **Fix:** in private anonymous memory they are sought, and patched at sight as [estimates are](bug-java-math-single-stepped.md). Five runs of OpenJDK 17 and
  Temurin 25 had 107 to 221 each, and all were patched so. [What is left](open-real-cpu-in-unknown-code.md).
- **Test:** `test_nothing_shows_the_maker_of_the_cpu[generated_savers]` in `tests/e2e/test_program_state.py`.
- **Cost:** a trap for each. Four Java runs took from 7% less to 14% more CPU time, with the same digests; one run each, on a busy machine.
