# Both Slurm scripts failed if the line had `--workers`

- **Found by:** a model's run on a real Slurm
- **How it showed:** `At Most 1 required but received 2`.
- **Cause:** They always gave their own.
- **Fix:** Only if the line has none.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_the_line_may_say_how_many_workers`
- **Cost:** None.
