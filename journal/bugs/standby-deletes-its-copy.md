# A standby that lacked one file deleted its whole copy

- **Found by:** a model's reading of the code.
- **How it showed:** without `committed/run`, it removed every epoch before it took over.
- **Cause:** a missing record was taken for a standby that never got a copy.
- **Fix:** it takes nothing away once it has any epoch's file. It gets the record from a worker at a takeover, and names it if the run has ended.
- **Test:** `test_a_standby_that_lacks_the_record_keeps_its_epochs`.
- **Cost:** none.
