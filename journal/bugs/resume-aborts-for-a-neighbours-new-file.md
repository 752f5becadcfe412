# A neighbour's new file kept a run from being resumed

- **Found by:** a model's reading of the project's own records.
- **How it showed:** After `../other` had gained a file, a test for one that never existed there aborted the run, for good.
- **Cause:** Only the folder's date told, since the launch had not noted its names.
- **Fix:** If any program is not bundled, the launch notes hashes of up to 10,000 names below `..`, the nearest first, and enters no other mount. Taking the miss for true was rejected: a program that `make clean` has removed would read as one that never was.
- **Test:** `test_a_neighbour_that_has_changed_still_vouches_for_a_miss` in `tests/e2e/inputs/test_changing_inputs.py`.
- **Cost:** About 30 ms of CPU at a launch with that many names around it. Further off nothing says what a changed folder held, and the run still aborts by name.
