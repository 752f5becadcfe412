# A release's whole listing was taken for a partial one

- **Found by:** a model's test of [the fix](stored-listing-of-a-release-keeps-its-gap.md) that caused it. No release had it.
- **How it showed:** Without the project, `--set seed=2` on a folder of be98bc9b aborted, though `../tools` had held only the script and `.git`. And `show`, which the message advises, was refused for a file that an argument had named.
- **Cause:** Only `__pycache__` was excused among the names that the listing lacked. `show` asked the machine alone.
- **Fix:** The plain secret names are excused too. A setting may name a file that is gone, if the stored run has its copy.
- **Wrong guess:** That the count of names was all. The release also marks such a listing as withheld, and that mark now counts only if no secret name explains it.
- **Test:** `test_one_that_was_whole_serves_any` and the one before it in `tests/e2e/releases/test_model_14_folders.py`.
- **Cost:** The stored folder has only hashes, so a name that is left out by a pattern, such as `id_rsa*`, still counts as a gap. `hide` and `show` then help.
