# An old run on Linux's stack with no epoch was blamed on its host

- **Found by:** a model's test of upgrades.
- **How it showed:** `resume` exited with 1, and wrote `crash/`.
- **Cause:** the stored kernel was refused only when a host booted.
- **Fix:** see [resumed-old-run-passes-old-players-for-todays](resumed-old-run-passes-old-players-for-todays.md).
- **Test:** `StoredInputs.an_unfinished_run_cannot_go_on_with_such_a_kernel`.
- **Cost:** the same.

The case's script can still exit with 1. If the old run was killed before it wrote `experiment.yaml`, the refusal adds that file, which the command that it advises needs. Nothing else is added or changed.
