# Flows of a host without a program were not refused

- **Found by:** a tester's check of results against the manual
- **How it showed:** The run went on until `stop`, and half of its flows were infinitely slow.
- **Cause:** The check ran only if some program had `classes`.
- **Fix:** It runs wherever hosts differ in their number of players. Without `classes`, a host may have a program that is given no list, since it may know the list's path, and ids can come in packets. A first fix left out runs with a single player, since three tests looked at one end of the traffic so. They relied on the bug, and keep their assertions: those in `test_loads.py` and `test_coordinator_load.py` now run `true` on the other hosts, and `test_large_graph.py` gives the list's path itself. A run in which no program has `{flows}` is not checked.
- **Test:** `tests/e2e/traffic/test_as_written.py`, `test_each_flow_has_one_player`
- **Cost:** Such experiments draw their flows once more at load.
