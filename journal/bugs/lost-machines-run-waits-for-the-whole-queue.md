# A sweep's run that lost its machine was passed by every run that had not begun

- **Found by:** a pool with little memory, in which a machine was killed
- **How it showed:** 19 further runs started first.
- **Cause:** After a loss it claims four times the memory, and each room that came free went to a run that needed less. A run that was put back in the queue did not count as begun either.
- **Fix:** A run that has begun and finds no room keeps one machine from all that come after it: one that can hold it, with the most memory left. Those that are put back go before new ones.
- **Test:** `tests/cluster/scheduler_test.cpp`, `a_run_that_loses_its_machine_is_not_passed_by_smaller_ones`
- **Cost:** That machine's cores idle until the run fits.

The larger claim stays, since a worker that is killed for its memory looks like a lost machine.
