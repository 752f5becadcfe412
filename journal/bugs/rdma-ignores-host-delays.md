# The sockets' delays and costs were accepted where only `rdma` played

- **Found by:** a model's review of the settings.
- **How it showed:** `flows.csv` was the same with a `tx_delay` of 50 µs, so a sweep over it drew a flat line. So it was with `internal_rate` and one NIC.
- **Cause:** The `host` section was read before the programs, and never held against them.
- **Fix:** They are refused by name. Making RDMA pay them was rejected: its ideal and its round trip have `pcie_delay` in their place.
  A key passes if any variant or scenario of the file could use it, since rivals share their `host`. A stored run lacks those variants, so it is not checked again.
- **Test:** `test_what_the_player_would_not_obey_is_refused_unless_a_rival_needs_it` in `tests/e2e/rdma/test_player.py`.
- **Cost:** A file with such an idle key must lose it. One that is `--set` on a stored run still passes.
