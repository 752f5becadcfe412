# Clocks ran on while `status` said `frozen`

- **Found by:** a fault test by a model, with one-way cuts between two workers
- **How it showed:** Up to 8 ms of virtual time passed in answers that said `frozen`.
- **Cause:** A link that was unanswered was taken to stop the run, but its frames can [go by way of a third worker](../stalled-frames.md).
- **Fix:** A worker calls itself cut off by a link only while its clock stands too.
- **Test:** `tests/faults/test_short_cuts.py`, `test_a_run_that_goes_round_a_one_way_cut_is_not_called_frozen`
- **Cost:** None
