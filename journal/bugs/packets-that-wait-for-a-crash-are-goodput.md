# Packets that waited in a pause until a crash were goodput

- **Found by:** a model's comparison of the two stacks.
- **How it showed:** On Linux's stack, 400 datagrams were goodput where 200 had been read, and no drop was logged.
- **Cause:** The interrupt that the pause had put off came due at the crash, and ran the dead kernel before its wipe.
- **Fix:** The card gives a dying host's kernel nothing, so the wipe logs all that waits. See [the new defaults](../pauses-and-crashes.md#the-defaults-reversed).
- **Test:** `test_what_waits_in_a_pause_until_a_crash_is_dropped` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
