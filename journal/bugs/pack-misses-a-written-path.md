# `pack` passed a path that was written in a script

- **Found by:** a model's reading of the project's own records.
- **How it showed:** The reader's run missed the file, and took its default.
- **Cause:** Every path below one that a setting gives was excused, however the program came by it. The pins do not tell that.
- **Fix:** For those paths alone, the files that were read are searched: one that has such a path, and so leads to something that a run used, refuses the pack. Of an ELF file only the loaded segments count, which hold its RPATH and not its debugging information.
- **Test:** `test_so_is_one_below_a_folder_that_a_setting_gives` in `tests/e2e/sweeps/test_packed_files.py`.
- **Cost:** A comment or an unused default with such a path refuses the pack too. A path that a program puts together from pieces above the setting's still passes, as does one to which a link leads too: searching for those refused sound packs of a drawn test.
