# `--or-resume` left out a new input of a new kind

- **Found by:** [the fix that caused it](next-jobs-own-log-refuses-the-same-line.md).
- **How it showed:** The old run went on without a file that its programs would have found by a listing.
- **Cause:** Any new file passed for a job's log, unless guests had read another with its extension.
- **Fix:** A log is the file that this process has as its standard output or error, or one whose name differs from that only in digits.
- **Test:** `test_a_run_goes_on_beside_a_new_log_but_not_beside_a_new_input` in `tests/e2e/cluster/test_batch_script.py`. Its log is now really the job's.
- **Cost:** A new log that is written through a pipe refuses the job by name, if guests have listed its folder.
