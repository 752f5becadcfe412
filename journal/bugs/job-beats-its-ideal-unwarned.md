# A player that skipped a job's computations beat the ideal unnoticed

- **Found by:** a model's reading of the project's records
- **How it showed:** A copy of `minimal` began waiting flows as soon as their rows came. The job took 3,233 µs for an ideal of 3,938, and the run was complete.
- **Cause:** Each flow was held to its start alone, and each was possible alone.
- **Fix:** `LinkBounds` also holds the overlapping flows of jobs at each host, each way, to the time that its links need for their payload. The ideal itself is no such bound, since it counts headers. Stored runs of earlier models stay complete. A lead that is smaller than the transport's own overhead still passes.
- **Test:** `tests/e2e/traffic/test_jobs.py`, `test_a_player_that_skips_a_jobs_computations_fails_the_run`
- **Cost:** Two divisions for each flow of a job, in the coordinator.
