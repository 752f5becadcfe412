# A rate of `rdtsc` that was found after eight stamps was three times wrong

- **Found by:** a model's reading of the project's own records.
- **How it showed:** A sleep of 1 ms read as 3,000 µs, in a complete run.
- **Cause:** Only the four reads take time, and one pair lay inside the other. The watch that fails such a run follows only an instruction's first eight pairs.
- **Fix:** The second `rdtsc` keeps the first one's distance from the clock's read, so the rate is true. See [the account](../timing-ones-own-work.md#a-true-rate).
- **Test:** `test_it_is_true_across_any_computation_and_after_any_stamps` in `tests/e2e/execution/test_timing.py`.
- **Cost:** Such an `rdtsc` shows an instant up to ten calls from its own.
