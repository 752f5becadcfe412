# A fixed mapping failed on some hosts, and nothing said why

- **Found by:** a model's test of programs.
- **How it showed:** 21 hosts of 1,024 got `ENOMEM` for 1 TiB at one address.
- **Cause:** a host's own state lies at an address that follows from its id, and is full of pointers, so it cannot move.
- **Fix:** the refusal is listed under `unsupported_calls`, with the range to avoid. The mapping itself [still fails](fixed-address-meets-host-state.md) on those hosts.
- **Test:** `test_what_is_not_obeyed_is_listed` in `tests/e2e/programs/test_freed_resources.py`.
- **Cost:** None.
