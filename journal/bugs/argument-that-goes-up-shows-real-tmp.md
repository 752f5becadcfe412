# `/experiment/../tmp/FILE` tied a run to the real `/tmp`

- **Found by:** an independent test of the fixes.
- **How it showed:** The run aborted when anything on the machine made a temporary file.
- **Cause:** The launch shortened the argument's text, and so took `/tmp/FILE` for a place that the experiment names.
- **Fix:** A path that goes up from `/experiment` names no absolute place.
- **Test:** `tests/files/visibility_test.cpp`, `an_argument_that_goes_up_from_the_short_name_leads_to_no_real_folder`
- **Cost:** None known.
