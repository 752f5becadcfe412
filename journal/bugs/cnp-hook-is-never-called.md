# A `cnp` hook without `LAW_ROCE` was accepted, and never called

- **Found by:** a lead of a test of the baselines
- **How it showed:** Such a law ran with no congestion control.
- **Cause:** Only RoCE's delivery has CNPs.
- **Fix:** The transport is refused.
- **Test:** `tests/e2e/baselines/test_settings_obeyed.py`, `test_a_cnp_hook_that_nothing_would_call_is_refused`
- **Cost:** None.
