# `late_bytes` missed the batch that was being read at the period's end

- **Found by:** a model's test of [the fix for late readers](late-readers-load-is-off.md).
- **How it showed:** with a `packet_cost` of 1 µs the carried load was 2% low, with `late_bytes` of 8,300.
- **Cause:** each datagram was judged as it left its socket. The player reads its clock only when the call has paid for all of them.
- **Fix:** if an end of the period falls between a call's first datagram and its return, all that it took is late. Some of that may count twice, which a bound can bear.
- **Test:** `test_a_batch_that_is_read_across_the_periods_end_is_late` in `tests/e2e/results/test_fates.py`.
- **Cost:** an addition for each datagram of `recvmmsg`. What a player does between that return and its clock is still not seen.
