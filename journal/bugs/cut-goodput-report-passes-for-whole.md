# A goodput report that ended within a row passed for whole

- **Found by:** a model that followed the manual as a newcomer would.
- **How it showed:** A finished flow of 1,000,000 bytes had 528,000, and no warning.
- **Cause:** Reports were checked only against too many bytes, and the cut row was never looked at.
- **Fix:** A cut row leaves the cells from the last whole row on empty. A report that is short of the host's finished flows for no known reason leaves all empty, as does none at all while flows have begun. Folders of earlier models keep their figures. A buffer that ends exactly with a row, of flows that never finish, still cannot be told from a whole report.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_report_without_its_end_leaves_cells_empty`.
- **Cost:** None.
