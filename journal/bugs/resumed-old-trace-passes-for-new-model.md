# A resumed run kept an earlier release's misreading of its trace

- **Found by:** resuming a stopped run of 0.3.0
- **How it showed:** The old job time, under today's model's number.
- **Cause:** The record holds flows as the old readers made them, so the epochs came out the same.
- **Fix:** `resume` reads the stored texts again, and refuses as for a changed model if any setting or flow differs.
- **Test:** `tests/e2e/releases/test_model_7_folders.py`, `test_one_whose_trace_is_read_otherwise_today_does_not`
- **Cost:** Such a run must be run afresh. Folders of model 6 and before are not checked: the comparison refused all that were tried.
