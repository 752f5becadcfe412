# `sched_getaffinity(-1)` gave `EINVAL`

- **Found by:** a model's run of Python's `test_posix`.
- **How it showed:** Python took its mask for too short, and doubled it until it overflowed.
- **Cause:** Both calls of affinity shared the check of `sched_getparam`.
- **Fix:** They give `ESRCH`.
- **Test:** `test_no_negative_id_has_an_affinity` in `tests/e2e/execution/test_side_by_side.py`.
- **Cost:** None.
