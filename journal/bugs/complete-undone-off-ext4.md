# On XFS a power cut turned `complete` back into `running`

- **Found by:** power cuts on a loop device
- **How it showed:** A script saw `complete`, the disk lost power, and the summary said `running`.
- **Cause:** A rename is seen before its folder is synced. [The earlier fix](cut-between-rename-and-sync.md) needs an attribute that XFS lacks.
- **Fix:** The writer holds a lease on the new summary from before the rename until the folder is synced, so whoever opens it waits until it is durable. The attribute stays, since a lease ends with a writer that is killed, or after 45 s. Only ext4 and XFS were tried.
- **Test:** `test_a_power_cut_at_the_first_sight_of_complete_takes_nothing_back[xfs]`
- **Cost:** A reader may wait for one sync, and one that opens with `O_NONBLOCK` gets `EWOULDBLOCK` in that moment. So [a clone](paused-coordinator-blocks-status.md) has since taken the lease's place.
