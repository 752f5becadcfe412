# A relative `PYTHONPATH` stopped a sound run

- **Found by:** a tester of [the fix for wildcards](wildcard-skips-files-beside-a-script.md), which caused it.
- **How it showed:** With `PYTHONPATH=..` even `print(1)` stopped with "listed .., whose files are not all shown".
- **Cause:** One listing was let pass for each folder, but `importlib` makes one for each spelling of it, and `site` spells a relative entry anew.
- **Fix:** Python's own listing is known by what precedes it, as `strace` shows: three questions in a row for the folder's status, by the finder of archives, by the finder of folders, and for its date. Each such listing passes, and no other.
- **Test:** `test_python_may_list_a_folder_for_each_entry_of_its_module_path` in `tests/e2e/inputs/test_hidden_inputs.py`.
- **Cost:** A script that itself asks three times in a row, and then lists, gets only the warning. A second listing by the same finder, as after `invalidate_caches()`, still stops the run.
