# A kill while a crash report was replaced left it without its host's folder

- **Found by:** a model's test of [the fix for the report itself](kill-leaves-no-crash-report.md).
- **How it showed:** `crash/report.txt` spoke of `h0/`, which was missing until the next `resume`.
- **Cause:** the old hosts' folders were removed, and the new ones written in their place.
- **Fix:** the new report is made in `crash.tmp`, and the two folders are exchanged by one call. Then the old one is cleared, and the user's files in it are moved back. The next start does that for a draft that a kill has left.
- **Test:** `test_a_kill_while_the_report_is_replaced_leaves_one_and_no_draft`
- **Cost:** Both reports are on the disk for a moment. Where folders cannot be exchanged, as on NFS, the host's folder is still missing between its removal and one rename.
- **Notes:** To exchange each host's folder by itself would move folders between parents, which their modes may forbid.
