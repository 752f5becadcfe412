# One pause of a worker that sits out raised the dilation

- **Found by:** a fault test by a model, on real processes
- **How it showed:** With `dilation: 1000`, a pause of 2 s made the next three epochs hold up to 54,205.
- **Cause:** A pause is told from load by one window that accounts for most of the delay. The wait for the lease counted as work, but in no window. It fell inside epochs once those no longer waited for an idle worker.
- **Fix:** That wait counts in the `longest_s` of the window that it holds up.
- **Test:** `tests/faults/test_sitting_out.py`, `test_a_pause_of_one_that_sits_out_is_no_overload`
- **Cost:** None.
