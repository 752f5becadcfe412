# `pack` opened a private folder to every user

- **Found by:** a model's table of the uses of files.
- **How it showed:** A folder of mode 700 was 755 in the pack, and so was what a run of the pack wrote there.
- **Cause:** `pack` ignored the modes in the pins. It gave files those of their stored copies, which also count the folders above.
- **Fix:** Files and folders get the modes that programs saw. The pack is closed like [its sweep](results-name-the-files-in-a-private-folder.md), and its `files` like any copy that it takes.
- **Test:** `test_a_run_and_its_sweep_and_pack_are_closed_like_what_they_read` and `test_a_pack_has_the_modes_that_programs_saw`.
- **Cost:** None.
