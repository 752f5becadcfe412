# Generated code beside an unreached estimate runs by single steps

- **Found by:** a review of the fix of [patch-at-sight-corrupts-tables](patch-at-sight-corrupts-tables.md), and real JITs against 682950d, by a model.
- **How it shows:** A hot loop in such a page takes thousands of times longer than under 682950d, with the same result. The test's bytes are contrived, but `java8-math-crawls` is
  plain use: on OpenJDK 8, 200,000 calls of `Math.pow` had not ended after 40 s, where 682950d takes 4 s. That it has this cause was inferred, not traced. Java 11, 17, 21 and 25 ran `pow` at speed.
- **Cause:** A page stays suspect until each estimate in it is reached, or is known to be code. Only whole functions of the form that later HotSpots write are known.
- **What was tried:** Patching what looked like code at sight. It overwrote tables, and a wrong answer is worse than a slow one. Ignoring such bytes, as 682950d did, lets the real CPU's estimates through.
- **Test:** `tests/faults/known_bugs/unreached-estimate-steps-again.sh`, with the bytes that the guest `rare_estimate` had at 8a94c9a. Java 8 has no test, since Debian 12 lacks it.
