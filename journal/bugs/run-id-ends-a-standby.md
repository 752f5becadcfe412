# A run's id ended a standby without the token

- **Found by:** a model that read the code.
- **How it showed:** a `resume` of anybody's copy of the folder ended a standby that had lost its coordinator and was still waiting for votes.
- **Cause:** a `resume` with a token of its own may ask such a standby to give up its folder. All that the two shared was the run's id, which state folders have in their names.
- **Fix:** the question must name the standby by the random number of its folder. Its coordinator learns that under the token, and stores it in a closed file. Without it the `resume` goes on, and the standby stays.
- **Test:** `test_a_standby_that_cannot_take_over_gives_way_to_such_a_resume_of_its_owners`
- **Cost:** a run that has had a standby has one file in `committed/` that other users cannot copy, until it ends for good. Nothing else needs it.
