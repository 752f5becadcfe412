# Any fault excused a player that reports only one end

- **Found by:** a model's reading of the project's own records.
- **How it showed:** Beside a fault that struck no packet, the run was complete, with its job stalled.
- **Cause:** The check gave up if the experiment listed a fault.
- **Fix:** It gives up only if a fault may have dropped a packet or still holds one. The pauses of the two hosts do not count towards the second of silence. A `rate` fault [excused it at first](early-rate-fault-excuses-a-one-ended-player.md). Otherwise it stays a warning.
- **Test:** `test_a_player_that_reports_only_one_end_fails_the_run_by_name` in `tests/e2e/traffic/test_starts.py`.
- **Cost:** None.
