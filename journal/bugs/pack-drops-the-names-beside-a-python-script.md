# A pack dropped the names beside a Python script

- **Found by:** a model's test of [a fix](resolve-glob-skips-unshown-files.md).
- **How it showed:** A script counted 3 traces beside itself, and its pack counted 0.
- **Cause:** A pack had no stand-ins in the folders that Python lists unasked, [so as not to publish their names](pack-lacks-listed-files.md). That was always wrong for a script that lists the experiment's folder itself. In a folder that is not shown, such a script used to be stopped.
- **Fix:** The exception is deleted, since nothing tells Python's listing from the script's. A refusal would have met nearly every pack of a Python program.
- **Test:** `test_so_do_the_names_beside_a_python_script` in `tests/e2e/sweeps/test_packed_files.py`.
- **Cost:** A pack now has the names in those folders, as empty files, unless `hide` covers them. The manual says so.
