# Virtual time ran on while a worker that sat out was down

- **Found by:** a model's reading of the project's records
- **How it showed:** The clocks gained 50 ms while `status` said `frozen`. The same held for a paused coordinator.
- **Cause:** Neither is in any exchange, and a worker's lease lasted the whole timeout.
- **Fix:** A worker opens no window once it has not heard the coordinator for three heartbeats. The coordinator's heartbeat stops all while it misses a worker for as long, or its disk is full. `status` waits for that before it gives clocks with `frozen`. The README's exception is gone.
- **Test:** `tests/e2e/cluster/test_shifts.py`, `test_no_clock_moves_while_one_that_owns_none_is_paused`
- **Cost:** A coordinator that stalls for over 0.75 s now stalls the run. Heartbeats have one more field.
