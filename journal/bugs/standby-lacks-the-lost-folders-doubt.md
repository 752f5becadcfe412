# After a lost folder, a standby's `status` went back

- **Found by:** a model's test of [the mark of a lost folder](stopped-resume-forgets-the-loss.md).
- **How it showed:** 9 s were committed, and the folder was lost. A `resume` on a worker that had left early gave no `committed_ns`, but its standby gave that worker's figure, also after a takeover.
- **Cause:** `may-lack-commits` was not sent to the standby, and `status` passed over it in a standby's folder.
- **Fix:** it is the first file that a standby gets. It goes with the batch that leaves the standby level, once the coordinator has none. After a takeover the standby settles the doubt as a `resume` does.
- **Test:** `test_a_standby_shares_the_doubt_of_a_lost_folder_until_its_coordinator_has_none`
- **Cost:** a standby's doubt ends one commit after its coordinator's.
