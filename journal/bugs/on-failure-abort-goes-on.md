# `--on-failure abort` went on after a killed guest

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** With workers that sat out, the run restored on all and completed with `recoveries: 0`.
- **Cause:** The retreat called the roll itself, past the code that counts a recovery and obeys the option.
- **Fix:** Spreading the hosts is a recovery like any other.
- **Test:** `tests/e2e/cluster/test_tight_machines.py`, `test_a_killed_guest_brings_in_those_that_sit_out_unless_the_run_is_to_abort`
- **Cost:** None.
