# A release's folder that was run afresh kept its bundled players

- **Found by:** an independent test of the fixes.
- **How it showed:** a job took 7,203 us for 6,282, as model 9, with no warning.
- **Cause:** they were stored as any program is, though they are a part of the model.
- **Fix:** for an earlier model's folder, a bundled name leads to today's program.
- **Test:** `test_one_that_is_run_afresh_gets_todays_bundled_programs`.
- **Cost:** such a run warns that the program is not the recorded one.
