# Damage to the stored text of a private flow file went unnoticed

- **Found by:** damaging files of `committed/` during a run
- **How it showed:** The run was complete and verified, but could not be run again with `--set` once the original was gone.
- **Cause:** `committed/answers` is then the folder's only copy, and nothing checked it.
- **Fix:** The coordinator writes it again from memory as it ends, `resume` of an unfinished run takes it from the workers' records, and `verify` checks it.
- **Test:** `tests/e2e/inputs/test_private_inputs.py`, `test_a_private_text_that_is_damaged_during_the_run_is_mended`
- **Cost:** One more reading of that file.
- **What remains:** If the file is removed, and its coordinator is then killed or has ended, nobody misses it: early releases' folders have none.
- **The rest** is [fixed too](removed-private-texts-go-unnoticed.md).
