# After a takeover, a script's last command aborted the run

- **Found by:** a fault test on real processes
- **How it showed:** The standby waited for `--join-timeout`, and aborted.
- **Cause:** The reserve held no installed software that had not been used.
- **Fix:** In part. It holds the commands that scripts and arguments name, with their libraries. Noting all software was rejected: only to list one machine's 215,000 files took 14 s, and a size and date are no proof.
- **Test:** `tests/e2e/inputs/test_launching_machine.py`, `test_a_standby_has_the_commands_that_scripts_name`. `test_a_file_that_the_standby_cannot_prove_is_named` expected this very abort, so its script now hides the name.
- **Cost:** A larger reserve. A late import, a `dlopen` and a computed name still stop the run by name.
- **Fix, later:** The reserve has hashes of the smallest 128 MiB in the folders of commands, libraries and Python. The test is `test_a_standby_knows_further_software_by_its_bytes`. In `test_a_file_that_the_standby_cannot_prove_is_named` the standby had the very same `tac`, which it can now prove, so it has another. A larger or deeper file still stops the run by name.
- **What failed:** Python also needs the folders of locales, and every shell `/usr/local`.
- **Fix, in part:** The launch hashes the system's files whose paths are written in the user's pinned texts, wherever they lie and however large. The test is `test_a_system_file_that_a_script_names_is_known_on_any_machine`; the older tests now hide that path from the launch. A computed path still stops the run by name. Proving any file would take hashing all software on the launching machine, and the package manager's sums say what was installed, not what is there.
