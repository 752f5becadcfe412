# A program with an absolute RPATH was packed, but could not run

- **Found by:** running a pack without its project
- **How it showed:** `pack` succeeded, and the pack's sweep failed.
- **Cause:** The library moved, and the path in the program stayed.
- **Fix:** `pack` refuses a program or text that has the absolute path of a packed file, if that was not read through the working folder.
- **Test:** `tests/e2e/sweeps/test_packed_files.py`, `test_an_absolute_path_inside_a_file_is_refused_if_a_run_went_by_it`
- **Cost:** A text that only mentions such a path is refused too.
