# An early `rate` fault excused a player that reports only one end

- **Found by:** [the fix for other faults](idle-fault-excuses-a-one-ended-player.md), which left it.
- **How it showed:** with a link slowed from the start, the run was complete, with a stalled job and a warning.
- **Cause:** on a slowed link a sender can run out of retries with nothing dropped, so no silence counted after such a fault began.
- **Fix:** that is on record, and need not be guessed. A `rate` fault excuses a host only if one of its queue pairs has run out of retries, or packets are still under way at the end.
- **Test:** `test_a_player_that_reports_only_one_end_fails_the_run_by_name` in `tests/e2e/traffic/test_starts.py`.
- **Cost:** an own transport over UDP that gives up on a flow which its receiver has finished fails the run under a `rate` fault, as it does without one.
