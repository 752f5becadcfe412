# The call log counted a computation as part of the next call

- **Found by:** a model's reading of the code.
- **How it showed:** On a counted CPU, calls of 320 ns were logged with up to 17 µs.
- **Cause:** Events were reported with the time of the thread's last stop.
- **Fix:** They bear the time that the thread has reached. Paying first would have made a replay differ from its run.
- **Test:** `test_the_call_log_leaves_computation_out_of_a_call` in `tests/e2e/execution/test_any_placement.py`.
- **Cost:** None.
