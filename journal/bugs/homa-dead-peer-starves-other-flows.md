# `homa`'s repeats to a host that was cut off starved its other flows

- **Found by:** other inputs of a fixed bug, tried by a model with HomaModule
- **How it showed:** With 117 MB of requests for a host whose link was down, flows of 950 kB and 5 MB to other hosts were unfinished after 1 s.
- **Cause:** A request that timed out waited again by its length, and so took the room that it had just freed, ahead of every longer one.
- **Fix:** One request is repeated for each silent peer. The others take no room until that peer replies. The two flows now take 97 and 95 ms.
- **Test:** `tests/e2e/baselines/test_homa_player.py`, `test_repeats_to_a_host_that_is_cut_off_leave_room_for_other_flows`
- **Cost:** After an outage, the other requests wait for the first reply.
- **What remained:** Those 95 ms were the module's first timeout, until which the socket was full.
- **Second fix:** Each peer has its own queue and window, and the socket's limit is lifted when it is met. With 9edb958 the two flows take 0.10 and 0.44 ms.
  A window of one flow's made 70 flows each way take 18.1 ms, for 17.4. With four it is 17.3. The test is now `test_hosts_that_are_cut_off_hold_up_no_other_flow`.
