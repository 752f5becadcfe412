# A standby could take its coordinator's damaged epoch over its own sound one

- **Found by:** a model's reading of the code, and then a test with a disk fault.
- **How it showed:** after two reconnections, the standby had overwritten its sound segments, and ended without results.
- **Cause:** the coordinator sent whatever differed, unchecked.
- **Fix:** it sends only segments that match their manifest and manifests that are sound. Segments that it cannot check replace none.
- **Test:** `Fork.a_standby_takes_no_damaged_epoch_for_its_own_sound_one`, `FailingCalls.a_standby_keeps_all_that_it_had_when_it_follows_another_branch`.
- **Cost:** the coordinator reads its manifests twice when a standby joins, and holds one whole epoch while it sends it.
