# A hard-link backup changed a symbolic link

- **Found by:** trying other inputs on a fix
- **How it showed:** `resume` aborted on an unchanged link.
- **Cause:** Only regular files were hashed.
- **Fix:** [A link's text is its content](backup-of-the-project-ends-the-run.md).
- **Test:** `tests/e2e/inputs/test_launching_machine.py`, `test_so_is_an_entry_of_any_size_and_kind`
- **Cost:** None.
