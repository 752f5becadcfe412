# A hard-link backup aborted a run with over 1 GiB of inputs

- **Found by:** an independent test of the fixes
- **How it showed:** After `cp -al` of the project, an unchanged file of 1.1 GB was called changed.
- **Cause:** `launch-ignores-signals-while-hashing` was mended by hashing less.
- **Fix:** The launch hashes all, says so beyond 1 GiB, and looks for a signal before each piece.
- **Test:** `tests/files/content_hashes_test.cpp`. Its test of the bound demanded this very abort, and now demands that the file is served.
- **Cost:** A launch reads all shown files once. If a signal cuts that short and the run is resumed, the rest go by their status.
