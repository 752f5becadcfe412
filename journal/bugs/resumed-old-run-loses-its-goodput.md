# `resume` of an earlier release's run erased its goodput

- **Found by:** a model's seeded loop of upgrades.
- **How it showed:** every cell of `goodput.csv` was empty afterwards.
- **Cause:** the stored player did not report what today's tables need.
- **Fix:** see [resumed-old-run-passes-old-players-for-todays](resumed-old-run-passes-old-players-for-todays.md).
- **Test:** `test_a_stopped_one_with_that_releases_player_is_left_as_it_is`.
- **Cost:** the same.
