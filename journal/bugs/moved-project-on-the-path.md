# A sweep did not go on in a moved project whose own folder was on the `PATH`

- **Found by:** a check of the manual's conflicts.
- **How it showed:** "read the place of …/bin/tool, which has changed since".
- **Cause:** The program was told its real place, so the identity had that.
- **Fix:** One that is found within the experiment's folder starts as `./bin/tool`, and its `PATH` has the working folder's name. The identity has that relative place. A stored run keeps the answer that it had, so it finds its copies under their real names.
- **Test:** `test_a_sweep_goes_on_in_a_moved_project_whose_own_folder_is_on_the_path` in `tests/e2e/sweeps/test_repeats.py`.
- **Cost:** Such a program sees another `argv[0]` and `PATH`. One that is found outside that folder still has its place in the identity, as the manual says.
