# An activated environment within the project compiled its modules again, on every host

- **Found by:** a model's test of [a fix](moved-project-on-the-path.md).
- **How it showed:** On a counted CPU an import took 50 ms for 24, and each host's results had 300 compiled modules.
- **Cause:** 6ddeeeeb started Python as `./.venv/bin/python3`, so it knew its modules by working names. Those have made-up times, and Python trusts a compiled module only while its source has the time that it had.
- **Fix:** That part is undone, so the program is told its real place.
- **Weighed, and not built:** Sparing programs that lie beside a Python misses a script in `bin` that starts `../.venv/bin/python3`. True times under working names would make results depend on when the project was copied, and a pack keeps no times.
- **Test:** `test_its_compiled_modules_are_trusted` in `tests/e2e/sweeps/test_activated_environment.py`.
- **Cost:** The older bug is open again. No release had this one. An environment that `run` gives by a relative path still has working names, as it always had.
