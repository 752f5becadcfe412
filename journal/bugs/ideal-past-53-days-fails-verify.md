# An ideal time of over 53 days was written as 53 days

- **Found by:** a test at the stated limits of sizes and rates
- **How it showed:** An all-reduce of 1 TB at 1 Mb/s had an `ideal_ns` of 53.4 days for 141, and `verify` failed the sound run.
- **Cause:** Ideal times stop at `kNever`, and the tables printed that as a time. A burst's offered load was divided by the same stopped time. `verify` knew of neither, and its own time to send overflowed.
- **Fix:** Such a figure is not known, so it is empty: `ideal_ns` of a flow or a job, `earliest_ns`, and `offered_load`. No run lasts so long, so no finished flow loses its slowdown. `verify` reads an empty one as 53 days, and demands null of the job and the load exactly when they get there.
- **Test:** `tests/e2e/results/test_verify_jobs.py`, `test_an_ideal_beyond_all_times_that_can_be_told_is_empty`
- **Cost:** None measured. An earlier release's folder with such a figure fails `verify` as it did, until `resume` writes its tables again.
