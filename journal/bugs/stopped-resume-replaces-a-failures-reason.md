# A stopped `resume` replaced the reason of a run that a program had failed

- **Found by:** a model's test of stops.
- **How it showed:** the summary said `interrupted by SIGTERM` beside the program's `crash/`.
- **Cause:** the results were started afresh as soon as the workers had restored, though a replay that fails again has nothing to add.
- **Fix:** they stand until the run fails again or commits a later epoch.
- **Test:** `test_a_resume_that_is_stopped_leaves_the_reason`
- **Cost:** none.
