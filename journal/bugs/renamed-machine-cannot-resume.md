# A machine with a new host name disowned its files

- **Found by:** a model's test of `resume` under another name
- **How it showed:** The run aborted at its first new system command.
- **Cause:** The host name was all that told a machine from a clone of its image.
- **Fix:** The launch also names the machine by the inode and birth time of a folder that it made on a local disk. A clone from before the launch lacks that folder. Either name will do, with the same machine id and mounts.
- **Test:** `tests/e2e/inputs/test_launching_machine.py`, `test_a_machine_with_a_new_name_knows_its_own_disk`. `test_an_old_date_proves_nothing_on_another_machine` took a new name alone for another machine, which is this very bug. Its clone now has a restored copy of the folder too.
- **Fix, later:** With the output on a file server or copied, nothing on the machine was the launch's. Now each launch leaves a token in `/var/tmp`. The test's clone had this very disk, so it now lacks the token, as a true one does.
- **Cost:** Eight bytes and one sync for each launch. After disks have swapped names, or in a new container, the run still aborts by name.
- **Fix, last:** The launch keeps one hash of the statuses in each folder of commands, libraries and Python, so those files need no name for the machine. The test is `test_a_machine_that_nothing_else_names_knows_its_software_by_its_statuses`. It costs up to about 10,000 `lstat` calls. Other software, as in `/opt`, still stops such a run by name.
- **Fix, in part:** The launch hashes the system's files whose paths are written in the user's pinned texts, wherever they lie and however large. The test is `test_a_system_file_that_a_script_names_is_known_on_any_machine`; the older tests now hide that path from the launch. A computed path still stops the run by name. A second token in the home folder would lie on the same file server as the output, and a disk's serial number is often empty in a virtual machine, so neither was built.
- **What that broke:** Such a file's noted dates passed for proof, and two machines' versions that were written in one tick had the same. On another disk its bytes now decide. The test is `test_not_by_a_date_that_another_machines_file_has_too`.
