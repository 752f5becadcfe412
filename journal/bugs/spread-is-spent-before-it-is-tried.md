# A run aborted without trying the only spread that fitted

- **Found by:** the seeded simulation's waves of restarts, at seeds 732 and 891 of 3,000
- **How it showed:** "The run fails again and again", though its three machines could hold it.
- **Cause:** The `Widener` marks a way of spreading as spent when it chooses it. If a worker was lost in the roll call that followed, the way was never tried among that many. Only a loss that began a recovery made ways available again.
- **Fix:** So does a loss during a roll call.
- **Test:** `tests/cluster/capacity_test.cpp`, which now runs those two seeds too. They and 2,498 others passed with the fix, before the deciders were replaced.
- **Cost:** None
