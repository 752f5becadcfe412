# An empty loop in overtime failed a run that had completed before

- **Found by:** a model's reading of [overtime](final-handler-only-listed.md) against the watchdog.
- **How it showed:** a program took the final SIGTERM by `sigwait`, and came to `for (;;);` 12 s later. The run failed by `host.watchdog`.
- **Cause:** no spin was looked for where nothing could end it.
- **Fix:** the end of overtime counts as such an end. A loop that counts [still meets the watchdog](watchdog-follows-machine.md).
- **Test:** `test_a_loop_that_changes_nothing_in_overtime_is_only_cut_off` in `tests/e2e/inputs/test_written_output.py`.
- **Cost:** not measured.
