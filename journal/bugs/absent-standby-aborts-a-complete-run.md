# A standby that missed the end calls the run aborted

- **Found by:** a model's test that paused a standby until the coordinator had gone.
- **How it showed:** it exits with 1, and its folder says `aborted`, while the run is complete.
- **Cause:** nobody is left to tell it.
- **Fix:** none is possible. It lacks the last epochs, and what it sees, a silent coordinator and no votes, is what it would see if they were cut off and frozen. To run the rest alone would let time advance on both sides of a cut. The coordinator could wait longer, but any limit can be outlasted. Its reason now says that the run may have gone on or completed in the coordinator's folder.
- **Test:** `tests/faults/known_bugs/recovery/absent-standby-aborts-a-complete-run`, which is expected to fail.
- **Cost:** none.
