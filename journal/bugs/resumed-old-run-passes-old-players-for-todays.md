# A resumed run gave an earlier release's players' times as today's model's

- **Found by:** a model's seeded loop of upgrades.
- **How it showed:** 5 of 46 stopped runs went on to other flows than a fresh run has, and said today's model.
- **Cause:** the epochs were compared with the stored players, with which they naturally came out the same.
- **Fix:** `resume` refuses an earlier model's unfinished run unless each of its bundled programs is today's, byte for byte, and it has no kernel. Going on with today's players would change the run's record, which the workers and a standby hold too.
- **Test:** `test_a_stopped_one_with_that_releases_player_is_left_as_it_is`.
- **Cost:** such a run must be finished by its own release, or run afresh.
