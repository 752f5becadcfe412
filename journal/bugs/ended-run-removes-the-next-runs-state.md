# A coordinator that ended removed the `.state` of the next run in its place

- **Found by:** pausing a coordinator after its summary said `complete`, and starting another run under its folder's name
- **How it showed:** The second run lost its checkpoints and copies, and aborted.
- **Cause:** The fix of [local-state-stays-in-a-complete-folder](local-state-stays-in-a-complete-folder.md) went by the path alone, after the lock was gone.
- **Fix:** Only a `resume` that found a `.state` at its start removes it, and only if the folder is still the same.
- **Test:** `tests/e2e/recovery/test_resume.py`, `test_a_run_that_has_ended_leaves_the_state_of_the_next_in_its_place`
- **Cost:** None.
