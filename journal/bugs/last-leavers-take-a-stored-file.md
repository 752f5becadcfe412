# The last workers exited with 0 while they had the only sound copy of a stored file

- **Found by:** a test of notice after damage to `committed/files/`
- **How it showed:** With their disks gone and the original edited, `resume` refused for good.
- **Cause:** The check before their dismissal read the commits' records, but not the files that those name.
- **Fix:** It reads those too, as the check at a run's end does. The workers then exit with 1.
- **Test:** `test_the_last_worker_fails_if_it_has_the_only_sound_copy_of_a_stored_file`
- **Cost:** The last workers wait for one reading of the stored files.
