# `status` listed a vacant partition

- **Found by:** a model that read the code.
- **How it showed:** a worker that was lost while it sat out stayed in the list of a sound run, as one that does not answer, with a process id that might be another's by then.
- **Cause:** a partition's id was its place in the list, so none could be left out.
- **Fix:** each has its id, and the vacant ones are left out.
- **Test:** `test_the_team_still_changes_beside_a_vacant_partition`
- **Cost:** After such a loss, a script must go by `id` and not by the place.
