# One host that printed without end after SIGTERM took 3.9 GB

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** 1 GB of output took four times that in the coordinator.
- **Cause:** It held the epoch, a copy for the crash folder, and its encoding, which was copied once more as it grew. Writing a file copied it too.
- **Fix:** The crash folder needs no copy, the encoding gets its room beforehand, and only small writes are joined. That left 2 GB: the epoch and its encoding.
  Now a stream's changes end at 64 MiB. They are compressed as they are encoded, and a reader gives back the pages that it has decoded. Long changes go straight to their files. The case takes 1.1 GB, and the format is the same.
  Without that last step a run that completes got worse, from twice its output to three times: the writer joined the changes again.
- **Test:** `test_a_flood_of_output_is_held_once` in `tests/e2e/programs/test_call_edge_cases.py`.
- **Cost:** None. Output that does not compress is still held in its packed form too.
