# `mpi` crashed at the end of a child that it had not started

- **Found by:** a model's reading of the code
- **How it showed:** A script started a helper with `&` and ran `mpi` by `exec`. The run was aborted with SIGSEGV when the helper ended.
- **Cause:** Each child that ended was taken to have an asker.
- **Fix:** Other children are only reaped.
- **Test:** `tests/e2e/programs/test_mpi.py`, `test_a_child_that_it_did_not_start_may_end`
- **Cost:** None.
