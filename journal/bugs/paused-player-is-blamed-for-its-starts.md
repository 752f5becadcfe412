# A paused player was blamed for never reading its starts

- **Found by:** a model's reading of the code.
- **How it showed:** A host that was paused for over a second, until `stop`, aborted the run.
- **Cause:** The second that a player has for its first row included pauses, and so did the test of whether it had started.
- **Fix:** Both leave pauses out.
- **Test:** `test_a_paused_player_is_not_blamed_for_its_starts` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
