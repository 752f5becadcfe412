# A fault after the last flow made its slowdown nine times as large

- **Found by:** a model's reading of the project's own records.
- **How it showed:** The same flow had slowdowns of 1.0089 and 9.1563.
- **Cause:** The ideal was the least over the detours of all faults, whenever they were.
- **Fix:** It is that of the network without faults. Folders of earlier models keep theirs.
- **Test:** `test_a_fault_changes_no_ideal_though_its_detour_is_quicker`. It replaces a test that asked for the old rule. The test of lone flows no longer holds those after a fault to their ideals.
- **Cost:** A flow on a detour that is quicker than its usual path has a slowdown below 1.
