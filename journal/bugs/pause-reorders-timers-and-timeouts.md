# A pause let a later timeout overtake a timer's signal

- **Found by:** a model's comparison with the release, which did not have it.
- **How it showed:** `poll` gave 0 in place of `EINTR`, and a timer at the pause's very end came before an earlier one.
- **Cause:** [The new default](../pauses-and-crashes.md#the-defaults-reversed) held programs' timers, but not their threads' timeouts.
- **Fix:** Both go on, as the clocks do. They only wake threads, which stand still anyway.
- **Test:** `test_a_programs_timers_and_timeouts_keep_their_order_in_a_pause` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
