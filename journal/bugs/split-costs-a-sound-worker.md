# A lasting split can cost a sound worker

- **Found by:** a fault test that splits twelve workers in halves, in 3 of about 27 runs.
- **How it shows:** the run goes on with five of one half, and completes with the right results. The manual says that it does without the fewest workers that explain a cut.
- **Cause:** not examined. In one run, a worker that sat out beyond the cut could not reach a sound one, which was then left out in its place.
- **Fix:** none was tried.
- **Test:** `test_many_workers_split_in_halves`, which is expected to fail when the half is not whole.
