# A sweep over rivals was refused for their shared `host`

- **Found by:** a model's test of [the refusal of delays that `rdma` ignores](rdma-ignores-host-delays.md), which caused it.
- **How it showed:** `--vary programs.0.run.0=rdma,tcp` beside `tx_delay`, or `--vary host.nics=1,2` beside `internal_rate`, exited with 2.
- **Cause:** Only the file was searched for a rival that needs the setting.
- **Fix:** An override of the program or of the NICs counts as such a rival.
- **Test:** `test_what_the_player_would_not_obey_is_refused_unless_a_rival_needs_it`
- **Cost:** A single run with such a `--set` was not refused either, [until later](set-program-lets-unused-delays-pass.md).
