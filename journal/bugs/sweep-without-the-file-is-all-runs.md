# The sweep without a file was labelled "all runs"

- **Found by:** reporting three sweeps, one without an optional file and two with different ones, by a model
- **How it showed:** The legend had "./a.ini as in b", "./a.ini as in c" and "all runs".
- **Cause:** Having no version of the file set the first sweep apart, so no other difference was named. But it had no words.
- **Fix:** Such a group says "./a.ini not read", unless its label accounts for that already, as a variant's name does. The test also showed a label that named a setting twice, which none does now.
- **Test:** `tests/e2e/reports/test_joined_sweeps.py`, `test_beside_two_versions_of_a_file_the_runs_without_it_say_so`
- **Cost:** None.
