# `pack` refused a script that only mentions its own path

- **Found by:** an independent test of the fixes.
- **How it showed:** exit 2 for `./r.py` with its own path in a docstring or at a line's end. 0.3.0 packed both.
- **Cause:** a program counted as read by its real path, though no guest had used that.
- **Fix:** In part. Only what guests asked for counts. Three kinds of pack still pass and cannot run: `${F-/absolute}`, a plugin without `.so` in an absolute RUNPATH, and a project's own program that is found on the PATH.
- **Test:** `tests/e2e/sweeps/test_packed_files.py`, `test_a_programs_own_path_is_refused_only_if_a_run_went_by_it`
- **Cost:** None known.
- **Fix, in model 11:** The pins record each use of a real path: see [A path means what it says](../paths-mean-what-they-say.md). See `tests/e2e/sweeps/test_packed_files.py`.
