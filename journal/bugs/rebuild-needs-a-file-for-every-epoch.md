# A lost folder could not be rebuilt under the limit on files that had held it

- **Found by:** a model's test of the fix for `refused-old-run-is-rearranged`.
- **How it showed:** 3,000 epochs did not fit 2,400 files.
- **Cause:** that fix joined only when a manifest was stored, and all segments come first.
- **Fix:** a rebuild joins segments as it stores them. So do a standby that catches up, a worker that is given another's copies, and a `resume` that runs today's model's epochs again.
- **Test:** `FailingCalls.a_rebuild_and_a_new_standby_need_no_file_for_every_epoch`.
- **Cost:** an earlier model's run still needs a file for each epoch while it is compared.
