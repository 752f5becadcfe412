# A `homa` sender with over 100 MB under way stopped for good

- **Found by:** a model's test of the baselines with HomaModule
- **How it showed:** None of 60 flows of 3 MB had finished after 2 s.
- **Cause:** `sendmsg` waited for room, which only receiving a reply makes, and the player has one thread.
- **Fix:** Requests wait in the player. Replies cannot wait with them, as the find proposed: the module refuses those too, so two full hosts would wait for each other.
  The player lifts the socket's limit for a reply. A second socket would have moved every result of `homa`.
- **Test:** `tests/e2e/baselines/test_homa_player.py`, over a stand-in, since CI lacks the module. With 9edb958, 70 flows of 3 MB each way end in 17.4 ms and 9,000 of 10 kB in 7.5 ms. Two runs that fill no socket keep their digests.
- **Cost:** Outside Slowlight, a reply from a full socket needs `CAP_NET_ADMIN`, or the player stops and names `wmem_max`.
