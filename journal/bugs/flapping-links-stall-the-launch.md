# Flapping links held a large run at time zero

- **Found by:** an independent test of the fixes
- **How it showed:** With 5% of the 4,096-host tree's links flapping, one flow of 96 µs under `transport` took 27 s for 1 s. A regression of the hint `SLOWLIGHT_DETOURS`.
- **Cause:** Its first reader had a `Detour` built for every rack at every change of routes, on one thread.
- **Fix:** The ways to a rack are found when a host first needs them. Each other rack keeps one usual path until that fails, and a detour is found again only when a link changes that it depends on. The case takes 1 s.
- **Test:** `tests/e2e/baselines/test_detours.py`, `test_flapping_links_do_not_hold_up_a_large_run`. `tests/experiment/detour_times_test.cpp` holds the result to that of a look at every change.
- **Cost:** Detours that do happen must still be found. With two uplinks a rack, a fifth of the links flapping and flows from all 4,096 hosts, a short run took 14.7 s on three cores, and 7.4 s in 0.3.0, which told of none.
