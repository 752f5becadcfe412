# Two sweeps that differed only in a file were drawn as single points

- **Found by:** a tester's report of sweeps before and after an edit
- **How it showed:** Each run was a series of its own, and the file was not named.
- **Cause:** Runs of equal settings went by their folders' names, which then told all groups apart.
- **Fix:** Those of two sweeps go by a file's version, if one differs.
- **Test:** `test_sweeps_of_the_same_loads_and_two_versions_of_a_file_make_two_lines`
- **Cost:** None
