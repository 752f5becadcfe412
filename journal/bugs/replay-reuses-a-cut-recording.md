# A whole replay reused a recording that `--until` had cut

- **Found by:** replaying a crash twice
- **How it showed:** It stopped at the earlier time, missed the crash, and exited with 0.
- **Cause:** A recording that had failed counted as covering every time, though its own early stop had caused the failure.
- **Fix:** Such a recording is reused only as far as it reaches.
- **Test:** `tests/e2e/results/test_cut_recording.py`
- **Cost:** None.
