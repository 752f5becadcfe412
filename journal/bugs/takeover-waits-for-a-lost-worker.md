# A standby that lacked a stored file waited for every worker

- **Found by:** a reading of the code, by a model
- **How it showed:** It did not go on if a worker had been lost with the coordinator, though the others had the file.
- **Cause:** `Resumer::wait` asks no disk until `--workers` have joined. That suits `resume`, which obeys that number, but a takeover goes on with fewer.
- **Fix:** A takeover asks each worker as it joins.
- **Test:** `tests/faults/test_standby.py`, `test_a_standby_that_lacks_a_stored_file_takes_it_from_the_workers_that_are_left`
- **Cost:** None.
