# A counting drain that an alarm ends held the run for over a minute

- **Found by:** an independent test of the end of programs.
- **How it showed:** At the final SIGTERM, Python set `signal.alarm(2)` and counted its polls until that came. It had not ended after 60 s.
- **Cause:** The rehearsal moves only the clock's readings ahead, and no timer. So every poll was forgiven, and 2 s passed at 10 ns a poll.
- **Fix:** Polls are not forgiven while a real host would already have met a single alarm of the process. The run takes 5.5 s. A loop that outlasts the alarm is forgiven again afterwards.
- **Test:** `test_one_that_drains_until_an_alarm_backs_off_and_one_that_outlasts_it_goes_on` in `tests/e2e/execution/test_fair_costs.py`.
- **Left:** A drain that another thread's timeout ends, as Go's `select` with `time.After` does, is as slow as before.
