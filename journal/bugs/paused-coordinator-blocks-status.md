# A coordinator that was paused over its last summary blocked `status` and tar

- **Found by:** a test that aimed a pause by `/proc/locks`
- **How it showed:** `status` gave no answer in 8 s, and GNU tar could not open `summary.json`.
- **Cause:** the coordinator held [a lease](complete-undone-off-ext4.md) on the summary until it was durable.
- **First fix:** `status` opened it without blocking, and no lease was taken on ext4 or tmpfs. That left tar on XFS.
- **Fix:** there is no lease. On XFS the last summary is first stored with `running` in place of its status, and then the true one is cloned over it. The kernel holds readers off until a synchronous clone is durable, and no pause can fall into that.
  We had rejected a clone, since a reader could get parts of both. That does no harm once the two differ only in one word near the start.
- **Tests:** `test_the_last_summary_is_open_to_a_reader_that_will_not_wait`, `test_a_power_cut_at_the_first_sight_of_complete_takes_nothing_back`
- **Cost:** three more syncs at a run's end on XFS. On other file systems, and on XFS without reflinks, a power cut just after the end can again turn `complete` back into `running`. The lease had not been tried there, and the manual never promised it.
