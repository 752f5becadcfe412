# `verify` failed a sound run whose periodic `rate` fault would have struck just after `stop`

- **Found by:** a tester of [the fix for long-slowed packets](slow-fault-outlasts-its-until.md), which caused it.
- **How it showed:** With `every: 100us`, `stop: 1ms` and a packet trace, "Packets arrive on time and in order" was BROKEN.
- **Cause:** A run has no episode that begins at its `stop` or later, but `verify` went on with them. That began to matter when a packet's last bits took the rate of their own time.
- **Fix:** `verify` ends a periodic fault with the last episode that begins before `stop`.
- **Test:** `test_verify_knows_that_no_episode_begins_after_the_stop` in `tests/e2e/switches/test_slowed_nics.py`.
- **Cost:** None. The `done_ps` of a packet that is on its link at the stop may differ from that in a longer run.
