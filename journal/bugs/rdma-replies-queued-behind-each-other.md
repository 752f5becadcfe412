# The `rdma` player queued short replies behind long ones

- **Found by:** playing `request_reply` with replies of web search's sizes
- **How it showed:** A reply waited for all of any earlier one between the same two hosts. On 16 hosts the replies' 99th-percentile slowdown was 63, and is now 8.3. The second figure's ideal also has the bus delays.
- **Cause:** All flows that wait for others shared a connection, as a collective's must.
- **Fix:** A reply gets its own, as its request does.
- **Test:** `tests/e2e/rdma/test_player.py`, `test_a_short_reply_overtakes_a_long_one`
- **Cost:** A pair of queue pairs for each reply.
