# A summary said `complete`, and a power cut took that back

- **Found by:** the fault tests, on a machine with a load of about 100.
- **How it showed:** `test_a_storm_of_power_cuts_and_one_after_the_end` saw `complete` in `summary.json`, failed the disk, and then found `running` there.
- **Cause:** A rename is seen before its folder can be synced.
- **Fix:** The last summary is renamed out of a folder of its own, which has the attribute of `chattr +D`. ext4 then commits its journal inside the rename, before a lookup finds the new file.
  A resume removes drafts that a crash has left.
- **Test:** That test, unchanged, and `test_a_power_cut_at_the_first_sight_of_complete_takes_nothing_back`, which failed 4 times of 4 without the fix.
- **Cost:** One more commit of the journal at a run's end.
- **Notes:** The first guess was that no file system can do this, and the test was made to resume. That was undone. Only ext4 was tried. Where the attribute is refused or ignored,
  the moment remains: the tables are safe by then, and `resume` writes the summary again.
