# A late Swift flow on the quicker of two paths took the link

- **Found by:** other inputs of a fixed bug, tried by a model
- **How it showed:** Three flows kept 4, 4 and 90 Gb/s.
- **Cause:** Each connection began with the slowest usual path's round trip, and a latecomer never measured an empty queue.
- **Fix:** [It has its own path's](swift-collapses-on-a-longer-cable.md), or the quickest where its packets take several.
- **Test:** `tests/e2e/baselines/test_detours.py`, `test_a_late_swift_flow_gets_its_share_on_either_of_two_unequal_paths`
- **Cost:** A sprayed flow starts with the quickest path's window, to which it used to fall after a round trip.
