# A `partitions.csv` that could not be read aborted a complete run

- **Found by:** a tester of the last fixes, who made the reads of each result file fail in turn.
- **How it showed:** Every `resume` ended with `aborted: cannot read partitions.csv`, and a fresh run withdrew its tables. `committed/` was unharmed.
- **Cause:** Since [the list of files names that log](verify-misses-two-result-files.md), it is read for its checksum, and a failed read was taken for a failure of the tables.
- **Fix:** A log that cannot be read is a damaged one: it is renamed to `.damaged`, and not listed.
- **Test:** `test_a_log_of_the_partitions_that_cannot_be_read_is_set_aside` in `tests/e2e/results/test_verify.py`.
- **Cost:** None.
