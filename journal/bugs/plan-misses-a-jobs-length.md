# `plan` gave a tree all-reduce half its length, and a trace a 28th

- **Found by:** a model's comparison of `plan --json` with runs
- **How it showed:** `least_virtual_ns` was 636,249 for a job whose ideal ends at 1,429,288, and null for one without waits.
- **Cause:** `plan` worked out a job's end itself, without the busiest link's bound or a trace's last computations.
- **Fix:** It asks `Jobs`, as a run does. The likely length is at least that.
- **Test:** `tests/e2e/cluster/test_plan_samples.py`, `test_a_jobs_least_length_is_its_ideal`
- **Cost:** `plan` now works out ideals for jobs without waits too, and calls their times least times.
