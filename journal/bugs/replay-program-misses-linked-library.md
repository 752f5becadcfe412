# `replay --program` ran a library as the program

- **Found by:** replacing a library that CMake would build
- **How it showed:** A false SIGSEGV.
- **Cause:** Only files were candidates, and the fallback was the first program.
- **Fix:** Links to files count too. A library without a namesake is refused.
- **Test:** `tests/e2e/inputs/test_commands_on_stored_runs.py`, `test_replay_replaces_a_library_by_the_name_of_its_link`
- **Cost:** None.
