# A drained worker exited with 0 while it had the only copy of later epochs

- **Found by:** a model's reading of the code.
- **How it showed:** a restored backup was resumed before the keepers of the manifests were back. The third worker was drained, and 90 epochs were run again.
- **Cause:** segments that no known manifest named counted only for a lost folder.
- **Fix:** `resume` notes how far each disk's committed records reach. Until the run has got as far, that worker may leave, but with status 1, and the log says why. Staying was the other way, but the manifests may never come.
- **Test:** `test_a_worker_with_records_beyond_the_folder_is_not_drained_with_success`, `Fork.records_without_their_manifests_say_how_far_a_worker_reaches`.
- **Cost:** a worker's last three epochs do not count, since nothing says that they were committed. A sweep's worker that has no run is not asked.
