# In a deep project, a computed relative path missed

- **Found by:** running one project at several depths
- **How it showed:** A script took its default, in a complete run.
- **Cause:** `pwd` puts the root ten levels up, but the tenth `..` led to a real folder.
- **Fix:** Both ways are walked, and the one that finds the file counts. If they find different files, the run stops by name. A level that shows the machine's root has the host's built-in folders.
- **Test:** `tests/e2e/inputs/test_paths_of_two_meanings.py`
- **Cost:** None.
