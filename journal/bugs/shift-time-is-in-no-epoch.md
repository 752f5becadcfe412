# The dilation left out a shift's time when the team's first worker left

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** The epochs' `wall_s` added up to less than the run's.
- **Cause:** Epochs were timed by the first of the team, whose clock stopped before the others had restored its hosts.
- **Fix:** Every partition's epochs now join without gaps, also while it sits out, and an epoch ends by the clock of one that plays on. A shift costs what its slowest worker says.
- **Test:** `tests/cluster/epoch_times_test.cpp`
- **Cost:** None.
