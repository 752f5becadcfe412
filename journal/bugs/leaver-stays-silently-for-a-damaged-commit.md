# A worker that gave notice stayed until the run ended, and nothing said why

- **Found by:** a test of notice after damage to a committed segment
- **How it showed:** The worker's share moved, but the worker did not exit.
- **Cause:** Its copies reach the others by way of the output folder, which could not give one. To stay is right, since it has the last sound copy.
- **Fix:** The run says so, and names `resume`. The worker still stays: a run that goes on does not mend its folder.
- **Test:** `test_the_run_says_why_a_worker_stays_with_the_only_sound_copy_of_a_commit`
- **Cost:** None.
