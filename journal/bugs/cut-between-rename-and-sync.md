# The storm's last power cut fell between a rename and its sync

- **Found by:** the fault tests, on a machine with a load of about 100.
- **How it showed:** `test_a_storm_of_power_cuts_and_one_after_the_end` saw `complete` in `summary.json`, failed the disk, and then found `running` there.
- **Cause:** A rename is seen before its folder can be synced. The run had reported the disk's error, and asked for a `resume`. So the test asked for what no file system gives.
- **Fix:** Only if the run was aborted and the old summary is back, the test resumes it, cuts the power again, and requires that no commit was added. All checks then apply as before.
- **Test:** That test.
- **Cost:** None.
