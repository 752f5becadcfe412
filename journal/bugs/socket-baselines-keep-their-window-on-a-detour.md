# The baselines over sockets kept their usual window on a detour

- **Found by:** other inputs of a fixed bug, tried by a model
- **How it showed:** On a ring of eight, a lone rerouted flow had a slowdown of 2.4 under `transport`, 2.8 under `ndp` and 3.1 under `hpcc`.
- **Cause:** The round trips that they were told left out all faults.
- **Fix:** `SLOWLIGHT_DETOURS` tells when each is longer, and windows follow it: 1.07, 1.07 and 1.16. `sctp`'s buffers do too, though after the outage's losses its window grows only by a packet a round trip.
  The longest detour for the whole run would have given too large a window before the fault, and a measured round trip cannot tell a detour from a queue. `minimal` keeps its fixed window.
- **Test:** `tests/e2e/baselines/test_detours.py`, `test_a_flow_over_sockets_follows_a_reroute` and its neighbours
- **Cost:** A search for detours at each change of routes, once in each worker. With 128 racks and a tenth of the links flapping at random for 3 ms, a run took 1.7 s of CPU for 0.7.
