# A run that fitted its machines aborted when the OOM killer took whole workers

- **Found by:** a model's attack on the fix of [small-team-aborts-when-guests-grow](small-team-aborts-when-guests-grow.md)
- **How it showed:** It tried 3, 2, 2, 1 and 1 workers, and aborted with all four back. With guests that grow early, that fix had made it likelier.
- **Cause:** A loss that had just been put down to the share still counted against the machine, which then rested. And each try began before the last victim was back. A worker that already rested stayed out. And each loss forgot what was tried, so the even spread came again and again in place of that by memory.
- **Fix:** Such a loss counts neither as a dropout nor toward an abort, and the next roll call waits for all: one timeout, and four times as long each time, up to four times between two commits. It also ends the rests of all dropouts, present or away. After a loss every spread may be tried again, but the least tried goes first.
- **Test:** `tests/cluster/capacity_test.cpp`, `so_does_one_whose_workers_die_with_their_guests`, whose seeds 89 and 196 fail without the order of spreads. Only the original case, with `EARLY=1`, shows the recall, and CI does not run that.
- **Cost:** If two machines are really lost in new work with no commit between, while others sat out or memory was tight, the recovery waits a timeout for them. A machine that really keeps dropping out then gets another try too.

The first version counted only losses in new work, and 22 of 400 simulated clusters still aborted. So a loss in a replay counts too, once a lost worker has come back without a reboot.
Four of 400 still aborted then. Keeping the tries over a loss mended those, but failed the test of waves of restarts, and was undone. Recalling the resting workers in `Widener::widen` mended none of them.
With the order of spreads, 3,000 seeds passed once; CI runs 200. With `EARLY=1` the case aborted in 3 of 8 runs before these last two changes, and in none of 18 after.
A simulation in which a worker rests before the guests grow passed without the recall too, so it was not kept.

**Still open, with another trigger:** seeds 732 and 891 of the first 3,000 fail the test of waves of restarts, with and without these two changes. In 732 only guests are killed for their growth, while workers are restarted from outside.
A spread seems to count as tried although a worker was lost before it ran. This has not been tried on real processes.
