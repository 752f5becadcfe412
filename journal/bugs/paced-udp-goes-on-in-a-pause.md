# A paused host went on sending paced UDP

- **Found by:** a model's comparison of the two stacks.
- **How it showed:** 429 datagrams left in a pause of 5 ms, and the transfer ended as if there had been none.
- **Cause:** Paced packets, and those in `tx_delay`, wait for a timer that did not ask whether the host was awake.
- **Fix:** A pause holds that timer. The next gap begins when a packet really leaves, as under `fq`, so no burst follows. See [the new defaults](../pauses-and-crashes.md#the-defaults-reversed).
- **Test:** `test_paced_datagrams_stand_still_in_a_pause_and_keep_their_pace_after_it` in `tests/e2e/programs/test_what_outages_leave.py`. The next is of `tx_delay`.
- **Cost:** None.
