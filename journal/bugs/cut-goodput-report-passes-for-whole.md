# A goodput report that ended within a row passed for whole

- **Found by:** a model that followed the manual as a newcomer would.
- **How it showed:** A finished flow of 1,000,000 bytes had 528,000, and no warning.
- **Cause:** Reports were checked only against too many bytes, and the cut row was never looked at.
- **Fix:** A cut row leaves the cells from the last whole row on empty. A report that is short of the host's finished flows for no known reason leaves all empty, as does none at all while flows have begun. Folders of earlier models keep their figures. So does a report that ends with a row, if datagrams of an unfinished flow came in a later interval: they may be unflushed, unread or repeats.
  Within one interval, rows that are lost cannot be told from repeats. Always leaving that interval empty would cost every sound player of endless flows a cell.
- **Test:** `tests/e2e/results/test_fates.py`, `test_a_report_without_its_end_leaves_cells_empty`.
- **Cost:** None.
