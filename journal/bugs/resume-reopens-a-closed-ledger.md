# `resume` opened a `committed/` that its owner had closed

- **Found by:** a test of [an earlier fix](rebuilt-folder-is-open-to-others.md), which caused it.
- **How it showed:** After `chmod go-x committed`, every `resume` turned mode 744 into 755.
- **Cause:** The right to list without the right to search was taken for the mark of an import.
- **Fix:** An import marks its work by the sticky bit, in the same call that bars the others. Only a folder with that mark is opened again. Whoever could list it but not search it loses that right too, and so gains none.
- **Test:** `test_resume_keeps_the_mode_that_the_owner_gave_the_ledger` in `tests/e2e/inputs/test_private_names.py`.
- **Cost:** On a file system that has modes but drops the sticky bit, a rebuilt `committed/` stays closed.
