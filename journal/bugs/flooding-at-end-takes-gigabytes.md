# One host that printed without end after SIGTERM took 3.9 GB

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** 1 GB of output took four times that in the coordinator.
- **Cause:** It held the epoch, a copy for the crash folder, and its encoding, which was copied once more as it grew. Writing a file copied it too.
- **Fix:** In part. The crash folder needs no copy, the encoding gets its room beforehand, and only small writes are joined. The epoch and its encoding are still held whole.
- **Test:** `tests/faults/known_bugs/programs/flooding-at-end-takes-gigabytes` prints the peak, and still fails.
- **Cost:** None.
