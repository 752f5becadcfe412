# A wrong rate of `rdtsc` passes on the free CPU (open)

- **How it shows:** A program finds the rate by `gettimeofday`, or with further reads or calls amid the four, and across a short computation or after eight stamps. It is wrong, and the run completes.
- **Cause:** Only the reads take time, so their order decides the quotient.
- **Why it is open:** [No rule covers every order](../timing-ones-own-work.md#why-no-rule-covers-every-order) while computation is free. That page also has the rules that were built.
- **Test:** Its script, which is expected to fail.
