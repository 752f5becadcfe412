# A missing `$TMPDIR` made a sweep call its sound runs damaged

- **Found by:** a model's test of the operator's tools.
- **How it showed:** the table lost all its figures.
- **Cause:** the report asked for that folder whether or not it needed it, and the sweep took any failure to read a run for damage.
- **Fix:** the folder need be there only if slowdowns spill. A run that cannot be read is damaged only if `verify` says so too. Otherwise the tables are written, and the error is named.
- **Test:** `test_a_missing_scratch_folder_makes_no_run_damaged`.
- **Cost:** none.
