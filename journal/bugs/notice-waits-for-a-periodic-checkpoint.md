# A drain that once met a full disk waited for the next periodic checkpoint

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** With room made at once, the worker went on for ten minutes.
- **Cause:** A move that was put off was tried again only when a checkpoint was due.
- **Fix:** It is tried after 2 s of work, or four times a checkpoint's cost.
- **Test:** `tests/cluster/fitness_test.cpp`, `a_drain_that_met_a_full_disk_goes_on_once_there_is_room`
- **Cost:** While the disk stays full, the tries take up to a fifth of the run.
