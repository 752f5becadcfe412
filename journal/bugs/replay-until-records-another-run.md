# `replay --until` recorded another run than the one that it was given

- **Found by:** a model's test of the operator's tools.
- **How it showed:** an unchanged program was said to differ at its first send, and another host was shown arrivals that it never had.
- **Cause:** the recording had a lower `stop`, which programs see from time zero through their hints.
- **Fix:** it keeps the run's settings, and ends at a limit that only the synchronizer knows.
- **Test:** `test_a_recording_that_is_cut_tells_its_programs_what_the_run_did`.
- **Cost:** none.
