# `nic_queue`, `socket_buffer` and `tcp` were accepted where only `rdma` played

- **Found by:** a model's review of the settings.
- **Cause:** [the refusal of the sockets' delays](rdma-ignores-host-delays.md) listed only times.
- **Fix:** these are refused by name too, with the same exceptions for rivals and stored runs.
- **Test:** `test_what_the_player_would_not_obey_is_refused_unless_a_rival_needs_it`
- **Cost:** a file with such an idle key must lose it.
