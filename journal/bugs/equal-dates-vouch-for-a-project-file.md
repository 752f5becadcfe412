# Equal dates vouched for a project's file on another disk

- **Found by:** a model's reading of [a fix](renamed-machine-cannot-resume.md).
- **How it showed:** Two disks had different files of one size at the same path, written within one tick of the clock. A `resume` on the second completed with its bytes.
- **Cause:** On another disk only the system's files were judged by their hashes whatever their dates.
- **Fix:** So is every file that the launch hashed.
- **Test:** `test_not_by_a_date_that_another_machines_file_has_too[exp/data]` in `tests/e2e/inputs/test_launching_machine.py`.
- **Cost:** A machine that is not known to have the launch's disk reads such a file to check it, when a guest first looks for it.
