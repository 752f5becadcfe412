# One pause of a worker that sits out moved the whole run

- **Found by:** a fault test by a model, on real processes
- **How it showed:** After a pause of 2 s the worker "is slow", its disk too, and a spare took its place with a restore.
- **Cause:** Two. Epochs end without an idle worker, so one wait for it was charged to two in a row. And one whose cores are robbed is a suspect all along, so a single stall was credited to the spare in full. We found the second only when the case still failed.
- **Fix:** A wait for an idle worker counts in the epoch in which it ends. A spare is credited with such stalls only from the second in a row. A silent worker's disk is not blamed.
- **Test:** `tests/cluster/fitness_test.cpp`, `each_wait_for_it_counts_in_one_epoch`; `tests/placement/decider_test.cpp`, `nor_does_one_of_a_slow_machine_that_sits_out`
- **Cost:** An idle worker whose disk stays slow may give way an epoch later.
