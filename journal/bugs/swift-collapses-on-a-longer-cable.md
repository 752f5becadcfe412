# Swift took a detour over longer cables for a queue

- **Found by:** other inputs of a fixed bug, tried by a model
- **How it showed:** A lone flow had 0.4 Gb/s on an empty detour.
- **Cause:** The detour's round trip was guessed from its count of switches.
- **Fix:** The NIC works out the round trip of the very way that a connection's packets take, from its ports and the routes of the time (`fabric/present_paths.cpp`): 97.8 Gb/s.
  Packets that left before a change do not lower it. Where a detour is longer than the network's longest usual path, HPCC's round trip, Swift's default increase and selective repeat's limit follow it.
- **Test:** `tests/e2e/baselines/test_detours.py`, `test_an_rdma_flow_fills_a_detour_over_longer_cables`
- **Cost:** A walk along the path for each connection at each change of routes; not measured. A link that a fault slows still counts at its usual rate.
