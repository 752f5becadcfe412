# Damaged private texts stayed so if the first worker to join lacked them

- **Found by:** resuming with a new worker ahead of the old ones, after damage to `committed/answers`
- **How it showed:** `resume` exited with 0 and removed the old workers' copies. `verify` failed for good.
- **Cause:** `ResumedFolder::open` waited only until any worker had joined, and never looked at a complete run.
- **Fix:** It waits while the texts are damaged. If the run goes on without them, it says so and the workers keep their copies. `resume` of a complete run mends them, or exits with 1.
- **Test:** `tests/e2e/inputs/test_private_inputs.py`, `test_a_damaged_private_text_is_awaited_from_a_later_worker`
- **Cost:** With `--listen`, a `resume` whose workers all lack them waits for `--join-timeout`.
