# Rates counted the idle time before a flow file as load

- **Found by:** a tester's sweep of one file at two starting times
- **How it showed:** Moved from 100 us to 2 s, the same flows had `NAME_per_load_ms` about 800 times lower.
- **Cause:** The load was taken to begin at `traffic.start`, which a file does not follow.
- **Fix:** It begins with the load's period, before any warm-up is cut from that.
- **Test:** `tests/e2e/reports/test_sweep_figures.py`, `test_a_rate_leaves_out_the_idle_time_before_the_first_flow`
- **Cost:** None
