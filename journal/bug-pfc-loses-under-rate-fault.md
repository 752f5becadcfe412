# PFC lost packets under a `rate` fault

- **Found by:** known, or a lead
- **How it showed:** 42 drops in 3 ms with `headroom: auto`.
- **Cause:** The pause frame and the packet ahead of it were timed at the full rate.
- **Fix:** They are timed at the lowest rate that a fault gives their link.
- **Test:** `tests/e2e/test_flow_meanings.py`, `test_pfc_loses_nothing_where_a_fault_slows_its_frames`
- **Cost:** That link takes more of the shared buffer, for the whole run.
