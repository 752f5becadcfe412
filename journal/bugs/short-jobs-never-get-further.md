# A run in short jobs started from time zero in every job

- **Found by:** a model's reading of the code, after jobs on a real Slurm
- **How it showed:** Five jobs of 12 s each replayed the first one's work, and ended where it had.
- **Cause:** The first checkpoint was due after 26 times its cost, counted from each launch. And one that was taken in a replay was known to a later coordinator only after the next commit.
- **Fix:** A resumed run takes three checkpoints in its mean time between stops. Those of a replay are noted beside the coordinator's copies, each with the identity of the epoch that it follows.
- **Test:** `tests/cluster/checkpoints_test.cpp`, and `test_a_checkpoint_of_a_replay_serves_the_next_resume_though_nothing_was_committed_since`
- **Cost:** After an early stop, dear checkpoints take more than 4% until the run has worked for longer.

Counting a `resume` as a failure was the first idea. It would have shortened every resumed run's epochs, and the replay, slowed by its checkpoints, would still have reached no commit. A checkpoint at SIGTERM does not fit Slurm's 30 s where it matters.
