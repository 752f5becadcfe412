# A run that fitted its machines aborted when the OOM killer took whole workers

- **Found by:** a model's attack on the fix of [small-team-aborts-when-guests-grow](small-team-aborts-when-guests-grow.md)
- **How it showed:** It tried 3, 2, 2, 1 and 1 workers, and aborted with all four back. With guests that grow early, that fix had made it likelier.
- **Cause:** A loss that had just been put down to the share still counted against the machine, which then rested. And each try began before the last victim was back.
- **Fix:** Such a loss counts neither as a dropout nor toward an abort, and the next roll call waits for all: one timeout, and four times as long each time, up to four times between two commits.
- **Test:** `tests/cluster/capacity_test.cpp`, `so_does_one_whose_workers_die_with_their_guests`
- **Cost:** If two machines are really lost in new work with no commit between, while others sat out or memory was tight, the recovery waits a timeout for them.

The first version counted only losses in new work, and 22 of 400 simulated clusters still aborted. So a loss in a replay counts too, once a lost worker has come back without a reboot.
Four of 400 still abort (seeds 89, 196, 293 and 328; CI runs the first 60). In the one that was read, each loss forgets what was tried, so the even spread is tried again and again in place of that by memory.
Keeping the tries mended all four, but failed the test of waves of restarts, and was undone.
