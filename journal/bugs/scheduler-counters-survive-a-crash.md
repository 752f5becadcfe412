# The scheduler's counters survived a crash

- **Found by:** a model's reading of the code.
- **How it showed:** `ctxt` and `processes` in `/proc/stat` went on from the former life's.
- **Cause:** They are the scheduler's own counts, which a restart must not disturb.
- **Fix:** A restart notes them, and the file shows the difference. `/var/tmp` was listed with these, but is right to survive: Linux keeps it across a boot too.
- **Test:** `test_the_scheduler_counts_anew_after_a_crash` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
