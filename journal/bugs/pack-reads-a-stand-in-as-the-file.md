# A pack's program read a stand-in as if it were the file

- **Found by:** a model's test of [a fix](pack-drops-the-names-beside-a-python-script.md).
- **How it showed:** `sweep PACK --set vars.table=b.txt` read an empty file, and completed with a sum of 0 for 5050.
- **Cause:** Nothing recorded which files are stand-ins. That had always been so, but since that fix any Python program's pack has them.
- **Fix:** The pack's marker names them, and whether the size is true. A pin of what a stand-in cannot answer is marked, and a guest that asks for it aborts the run by name. The launch may still pin one in case, as for an argument that no run opened. The reader may put the true file there.
- **Weighed, and not built:** Knowing one by its text, which a small file has no room for.
- **Test:** `test_other_settings_take_no_stand_in_for_the_file` and the next in `tests/e2e/sweeps/test_packed_files.py`.
- **Cost:** None known. The packs of earlier releases name none. A file that no run listed or looked for is simply missing, as before.
