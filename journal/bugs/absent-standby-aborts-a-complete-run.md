# A standby that missed the end called the run aborted

- **Found by:** a model's test that paused a standby until the coordinator had gone.
- **How it showed:** it exited with 1, and its folder said `aborted`, while the run was complete.
- **Cause:** a summary could tell only two ends, so the end of a standby's copy was stated as the end of the run.
- **Fix:** its folder says `aborted` only if its coordinator said so, or if it has won the vote. After any end of its own it says `detached`, which claims nothing about the run. A folder that has every epoch says `complete`, as before.
- **What we first got wrong:** we argued that no fix exists, since it cannot get the results. That part stands, so it still exits with 1. It lacks the last epochs, and what it sees, a silent coordinator and no votes, is what it would see if they were cut off and frozen. To run the rest alone would let time advance on both sides of a cut, and any wait of the coordinator's can be outlasted.
- **Test:** `test_a_standby_that_misses_the_end_does_not_call_the_run_aborted`
- **Cost:** one more value of `status`. After a tie, too, the standby's folder says `detached`, since it cannot tell a tie from this case. The coordinator's own folder says `aborted` as before, also if a standby has gone on.
