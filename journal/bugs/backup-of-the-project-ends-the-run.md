# A hard-link backup of a large file ended the run

- **Found by:** backing a project up while its run was stopped
- **How it showed:** `resume` aborted for good on an unchanged file.
- **Cause:** A new link dates a file, and the launch hashed only 64 MiB, no link, no private file, and nothing that was shown or named singly.
- **Fix:** It hashes every file and link that it notes, on all cores, and skips holes. The hashes of private ones go into a closed file. Trusting the inode, size and time of modification was rejected: `cp -p` from a twin keeps all three.
- **Test:** `tests/e2e/inputs/test_launching_machine.py`, `test_so_is_an_entry_of_any_size_and_kind`
- **Cost:** Each launch reads all that it notes. Installed software, and entries beyond the 10,000 of a folder, still go by their dates.
