# A refused `resume` joined an earlier release's epochs, which that release could not read

- **Found by:** a model's reading of the code.
- **How it showed:** after the refusal, the run's own release called the folder broken.
- **Cause:** storing any epoch's segments started a join, also those that were only being run again for comparison.
- **Fix:** the committer, a standby and a worker ask for a join only for epochs that can no longer be refused. An import does so only for a model that could read it.
- **Test:** `FailingCalls.a_refused_attempt_joins_nothing_and_leaves_nothing`.
- **Cost:** an earlier model's long run has all its files until today's has committed its next 500th epoch.
