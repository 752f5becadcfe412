# `--or-resume` refused a piped log, and an array job's

- **Found by:** [the fix that left it](or-resume-misses-a-new-kind-of-input.md).
- **How it showed:** Guests had listed the job's folder. The next job, with `| tee run-10.log`, was refused for the new name. So was `run-10_1.log` beside a plain job's `run-2.log`.
- **Cause:** A log was only the file of this process's own output, and those that differ from it in digits.
- **Fix:** A pipe is followed to the processes that have it as their standard input, and what those have open for writing is a log too. An array job's two numbers count as one.
- **Test:** `test_so_it_does_beside_an_array_jobs_log_that_is_written_through_a_pipe` in `tests/e2e/cluster/test_batch_script.py`.
- **Cost:** One look through `/proc` for each pipe. A log that another user's process or another machine writes is not found, and still refuses the job by name.
