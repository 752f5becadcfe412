# A takeover refused if the first worker to join could not list its disk

- **Found by:** a reading of the code, by a model
- **How it showed:** A standby that lacked a stored file exited with "no worker's copies can be listed", though others had the file.
- **Cause:** That refusal is meant for all of `resume`'s `--workers`. Since [takeover-waits-for-a-lost-worker](takeover-waits-for-a-lost-worker.md), a takeover asks each as it joins.
- **Fix:** A takeover names the disk, and waits for more workers.
- **Test:** `tests/e2e/recovery/test_past_standbys.py`, `test_a_takeover_waits_on_if_its_first_worker_cannot_list_its_disk`
- **Cost:** If no disk can be listed, it refuses only after `--join-timeout`.
