# A script on the `PATH` within the project got a relative `$0`

- **Found by:** a model's test of [a fix](moved-project-on-the-path.md).
- **How it showed:** After a `cd` the script missed `$(dirname "$0")/tool.conf`, and the run completed with a rate of 1 for 50.
- **Cause:** 6ddeeeeb started it as `./bin/tool`.
- **Fix:** That part is undone. The working folder's full name would have mended this, but not [its twin](environment-in-the-project-recompiles-its-modules.md).
- **Test:** `test_a_script_in_it_finds_its_folder_from_any_other` in `tests/e2e/sweeps/test_activated_environment.py`.
- **Cost:** The older bug is open again. No release had this one.
