# `lost` was given the time of the loss as `arrived`

- **Found by:** a model's reading of the code
- **How it showed:** Every lost packet seemed to have waited for no time.
- **Cause:** The hook was shown the copy that is made for the drop log. For an arrival it ran only after the packet had been trimmed and turned round.
- **Fix:** It is shown the packet as it came, before that is turned away.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_a_lost_packet_is_shown_as_it_came`
- **Cost:** None.
