# A kill while a crash report was replaced left none

- **Found by:** a model that read the code.
- **How it showed:** a `resume` of a failed run was killed as it failed again, and `crash/` had no `report.txt`. Such kills also left `identity.json.N.tmp` and `files.csv.N.tmp` for good.
- **Cause:** the old report was removed before the new one was made. Only the summary's drafts were ever swept up.
- **Fix:** the report, its segment and its pins are each replaced by a durable rename. The next start removes the drafts of all of these. The hosts' folders [followed later](kill-leaves-a-crash-without-its-host.md).
- **Test:** `test_a_kill_while_the_report_is_replaced_leaves_one_and_no_draft`
- **Cost:** three syncs for each crash.
