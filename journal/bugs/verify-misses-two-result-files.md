# `verify` passed a damaged `partitions.csv` or `identity.json`

- **Found by:** damaging each file of an output folder in turn
- **How it showed:** With either file cut short, changed or removed, `verify` said "Every file is whole".
- **Cause:** Neither is written by `DerivedFiles`, so neither was in `files.csv`.
- **Fix:** The summary's identity is the hash of `identity.json`, so `verify` holds the file to that, in earlier releases' folders too. `partitions.csv` is a log that another queue appends to, so `files.csv` lists it as far as it then goes, and later rows do no harm. No `resume` can write it again. One that finds it damaged renames it to `partitions.csv.damaged`, since the new list would otherwise vouch for the damage.
- **Test:** `tests/e2e/results/test_verify.py`, `test_damage_to_a_file_that_no_table_is_checked_against` and the next
- **Cost:** The log is read once more at a run's end, and at a `resume`. The summary's `files` does not count it, so that a standby's summary stays the coordinator's. Earlier releases' folders do not list it, and `events.log` is still unchecked.
