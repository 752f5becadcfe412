# A program that only logs a clock and `rdtsc` around some work fails the run (open)

- **Found by:** a model's reading of the project's records.
- **Cause:** `CalibrationWatch::check_rate` takes that order of reads for a measurement of the counter's rate, which by `gettimeofday` would be wrong.
- **Why it is open:** The reads are the same whether the program divides or not, and [no rule gives every order the true rate](../timing-ones-own-work.md#why-no-rule-covers-every-order).
  Without the check, this failure by name would become [a wrong answer](rdtsc-rate-is-wrong-across-free-work.md).
- **Test:** Its script, which is expected to fail.
