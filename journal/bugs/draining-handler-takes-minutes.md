# A Python program that drained for 2 s at the end held the run for minutes

- **Found by:** a model's test of the fix for [counted polls](slow-handler-loses-report.md).
- **How it showed:** Over 170 s in place of 8. A Go loop of `time.Since` and `Gosched` took 33 s in place of 2.
- **Cause:** Two. The tester guessed that Python's bookkeeping looks like a count. It changes nothing, but its rounds have 11,000 instructions, so the long take ran out of steps, and that passed for counting. Go's scheduler does count.
- **Fix:** A take ends as soon as its state comes again, and has fewer rounds if they are long. A loop that counts is rehearsed once more, with the clock as far ahead as its polls would have brought a real host. If it then ends, it backs off. A leap to the grace's end would have timed out a loop that a real host finishes.
- **Test:** `test_one_that_drains_for_a_set_time_backs_off_though_it_counts_or_has_long_rounds` and the next, in `tests/e2e/execution/test_fair_costs.py`.
- **Cost:** A drain that counts its rounds makes as many as on a real host, and so takes at least that real time. One that counts and reads no clock is still exact for a real host's minute.
