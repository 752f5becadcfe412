# With Homa's TCP hijacking, goodput counted headers, grants and repeats

- **Found by:** independent tests of the release, by a model.
- **How it showed:** 8 MB of flows had 8.3 MB, and the senders had some too.
- **Cause:** An arrival was a player's only if its protocol was that of the player's socket.
- **Fix:** If a player has a module's socket, what no other socket accounts for is that player's.
- **Test:** `tests/nic/goodput_test.cpp`, `an_arrival_is_for_those_that_can_take_it`. The case was run with the real module.
- **Cost:** None.
