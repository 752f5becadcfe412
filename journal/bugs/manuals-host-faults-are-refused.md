# The manual's example of host faults was refused on 64 hosts

- **Found by:** a model's check of the manual against the program.
- **How it showed:** It had over 100,000 episodes.
- **Cause:** It gave no `until`, so they were drawn up to `stop`.
- **Fix:** It gives one, and the page names the limit.
- **Test:** `test_the_manuals_example_runs_on_many_hosts` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
