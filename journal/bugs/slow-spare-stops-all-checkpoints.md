# A spare with a slow link stopped all checkpoints

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** No checkpoint or drain began while it took its third copy, for minutes.
- **Cause:** A holder was given up only if it was silent.
- **Fix:** Once each part has two copies, a further one that holds up the next checkpoint or a move gets four times what those took, and at least 2 s. Its holder then gets no copies until it has finished.
- **Test:** `tests/cluster/fitness_test.cpp`, `a_spare_that_is_slow_to_take_a_third_copy_does_not_stop_the_checkpoints`
- **Cost:** Such checkpoints have two copies, unless another machine takes the third. A slow holder of the second copy is still waited for.
