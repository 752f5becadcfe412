# `resume` of a local sweep's run missed the copies that were kept for it

- **Found by:** damaging a stored input of a sweep's run, and editing the original
- **How it showed:** `resume` said "no copy of it is left". Once the folder was moved away, as the sweep advised, the next sweep deleted the last copy.
- **Cause:** `resume DIR` looked only in `DIR/.state`, and the sweep kept its `.state` only for runs in its own folder.
- **Fix:** A local `resume` uses the sweep's `.state`. That also stays while it holds epochs of a run whose folder has gone.
- **Test:** `tests/e2e/sweeps/test_going_on.py`, `test_resume_mends_a_run_from_the_copies_that_its_sweep_kept`
- **Cost:** A deleted run cannot be told from a moved one, so an unfinished one's state stays until `clean` removes it.
