# Listing a folder above the project stopped the run, even under `hide`

- **Found by:** a model, by a table of uses of files.
- **How it showed:** The message advised `hide`, which did not help.
- **Cause:** A listing that is empty for lack of a folder stops the run, and the folder on the way down to the experiment can never be hidden.
- **Fix:** Such a listing is not marked if `hide` covers the folder that is listed.
- **Test:** `test_hiding_all_above_leaves_the_system_and_stops_no_listing`.
- **Cost:** None.
