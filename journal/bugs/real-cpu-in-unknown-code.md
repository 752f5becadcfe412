# The real CPU shows in code that the search cannot see

- **Found by:** a lead from the manual's caveats.
- **How it shows:** an `rdrand` that lies inside another instruction, and that only a computed address reaches, gives true random numbers. In generated code, and outside
  a file's known functions, `fxsave`, `xsave`, `fnstenv` and `fnsave` store a few bytes that tell the CPU's maker. So does an estimate that is run
  from [a file's section of data](switch-table-single-steps.md). Each result is one that Linux could give, but runs differ. A recovery
  that meets the difference fails the run by the host's name.
- **Cause:** no CPU can be told to fault on these outside a hypervisor, and a byte that may belong to another instruction cannot be patched.
- **What was tried:** stepping each page that spells one is exact, but [correct programs then meet the watchdog](constant-makes-page-suspect.md), as
  [Java did](java-math-single-stepped.md) for estimates. Debian's `libjvm.so` spells `rdrand` or `rdseed` in one page of its code, and `node` in five.
  Refusing such pages would refuse those programs. The CPU's four breakpoints are too few.
  Those that save registers were for a while sought in private generated code, and patched at sight: five runs of Java had 107 to 221 each, beside its
  hottest code. That [overwrote tables](patch-at-sight-corrupts-tables.md), and was undone. Shared code cannot be patched, so its page would be stepped
  for ever, and in a stripped static program glibc's unreached ones lie among its hottest code.
- **Why it is open:** only translating all code would see each computed jump, and so could even name the instruction.
