# A loop over a circular list held a run for hours

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** A watchdog of 10 ms took 21 s, which is 18 hours at the default.
- **Cause:** The watchdog counts only instructions, and each of these missed the cache.
- **Fix:** A worker gives up once a host has computed at one instant for 20 times `host.watchdog` of real CPU time, and a minute at least. That is the machine's failure, like a lack of memory: no program is blamed, and the run can be resumed.
- **Test:** `test_but_a_machine_gives_up_on_them_in_the_end_and_blames_no_program` in `tests/e2e/execution/test_translated.py`, which switches the minute off.
- **Cost:** A finite computation of over 10 minutes without a call now needs a higher `host.watchdog`. Each worker gets a second try, so the default wait is 20 minutes.
- **Why the minute:** the bug's script wanted an end within 100 times a watchdog of 10 ms. But `test_however_long_they_really_take` rightly wants a finite program to finish, and that took 1,300 times its watchdog of 2 ms. Nothing tells the two apart, so small watchdogs go by the count alone.
- **Tried, and failed:** without the minute (`SLOWLIGHT_TEST_WITHOUT=patience`), the script passes: the run ends after 0.3 s of CPU time, or 27 times its watchdog. But the finite program of that test is then given up on twice, and its run aborts.

## Beside another core

- **Cause:** On several free cores a computation moves the clock, and each move restarted the worker's count of real time.
- **Fix:** The runtime says when its oldest computation began, and the count goes on while that stays the same.
- **Test:** `test_a_machine_gives_up_on_a_slow_endless_loop_though_another_core_moves_the_clock` in `tests/e2e/execution/test_waits.py`.
- **Cost:** As above, now also on such hosts.
