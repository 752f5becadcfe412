# With a pause over the period's end, the loads were a lower bound

- **Found by:** a model that read a fix and tried to break it.
- **How it showed:** `loads.csv` had 5,715,583 bytes where `goodput.csv` had 6,535,024, and the carried load was 0.191 for 0.218.
- **Cause:** `carried.csv` goes by when bytes were read, and the period by when they came. The report was raised to the least possible figure, and still passed for known. A pause over the period's start made it too high.
- **Fix:** Such a host counts as one that has not reported, so its figures are given only where the bounds or its streams tell them. `verify` cannot draw random pauses, so `loads.csv` marks the host as `straddled`. Folders of earlier models keep their figures. A player that falls behind without a pause is still taken at its word.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_pause_over_an_end_of_the_period_leaves_right_loads_or_none`.
- **Cost:** Over UDP, such a run's `carried_load` is often null. `loads.csv` has one more column.
