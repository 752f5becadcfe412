# Rates counted the gap between a flow file and a later load

- **Found by:** a tester's check of the fix of `rates-count-idle-time-as-load`
- **How it showed:** `NAME_per_load_ms` fell from 594 to 54 with that fix.
- **Cause:** It took the load to last from the first flow on.
- **Fix:** The time from the end of the early flows until `traffic.start` is left out.
- **Test:** `test_a_rate_leaves_out_the_idle_time_between_a_file_and_a_later_load`
- **Cost:** Pauses within a file still count as its load's time.
