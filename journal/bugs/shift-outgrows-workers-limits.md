# A shift gave workers more hosts than their limits allow

- **Found by:** a model's reading of the code, and then a run with a slowed worker
- **How it showed:** `Too many open files`, five recoveries and an abort, though nothing had failed.
- **Cause:** A shift was checked only for memory. See [the account](small-team-aborts-when-guests-grow.md).
- **Fix:** Each taker's share must pass the check that a start would make. A slow worker is left out only if the others can hold the run.
- **Test:** `tests/cluster/capacity_test.cpp`, `no_start_shift_or_move_exceeds_a_limit_that_is_known`; `tests/e2e/cluster/test_tight_machines.py`
- **Cost:** A shift that does not fit is dropped whole, and not made smaller.
