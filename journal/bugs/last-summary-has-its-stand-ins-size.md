# On XFS a backup could keep `running` for good

- **Found by:** a model's reading of [a fix](paused-coordinator-blocks-status.md).
- **How it showed:** rsync copied the stand-in of the last summary. The true one was cloned over that within the same second, so every later rsync skipped it.
- **Cause:** The two had one size, and rsync goes by size and whole seconds.
- **Fix:** The stand-in lacks the last newline. A reader that goes on from one to the other still gets a whole summary.
- **Test:** `the_stand_in_for_the_last_summary_has_another_size_and_any_mix_of_the_two_is_whole` in `tests/results/result_writer_test.cpp`.
- **Cost:** None.
