# A job for one project completed the run of another

- **Found by:** a model's attack on the fix of [slurm-job-passes-off-the-old-experiment](slurm-job-passes-off-the-old-experiment.md), which caused it
- **How it showed:** A job for `B/e.yaml` said `Complete`, and its guests had read `A/data/late.txt`. A new `hide` was dropped likewise.
- **Cause:** `--or-resume` compared identities, in which `folder`, `show` and `hide` count only through what was read. But an unfinished run reads on, from the places that it began with. A sweep gives a resumed run today's places.
- **Fix:** For an unfinished run the three must be equal too.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, `test_an_unfinished_run_is_not_passed_off_for_one_of_other_places`
- **Cost:** A job for an unfinished run of a moved project is refused.
