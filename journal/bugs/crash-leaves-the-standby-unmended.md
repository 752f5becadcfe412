# After a program's crash a standby neither mends nor names damage in its folder

- **Found by:** an independent test of the read-back after a crash.
- **How it showed:** with a stored file missing, it reported only the crash and wrote no summary. The workers' copies then went.
- **Cause:** it compared its folder with the coordinator's, and waited for room, only at a complete run's end.
- **Fix:** it does both whenever the run has ended for good, and says so if it still cannot write its results.
- **Test:** `test_a_standby_mends_its_folder_after_a_programs_crash`, `test_a_standby_waits_for_room_for_the_results[failed]`.
- **Cost:** after a crash, the coordinator waits for that comparison before it exits.
