# An all-reduce ended before a late replica had joined

- **Found by:** a tester's check of results against the manual
- **How it showed:** A training step with one slow link took 14.6 ms, where the slow replica alone needs 25.6. It now takes 26.3.
- **Cause:** Only a rank's first flow of a ring waited for its entry, so it relayed sums that it did not have. Trees and halving waited for the acknowledgement of that flow, which cost them a latency.
- **Fix:** A relaying flow waits until its sender's first flow has *begun* (`Waits::entry`), in every algorithm. A flow has one delay, after all that it awaits, so the list could not say that. Three ways were weighed and dropped. The acknowledgement adds a latency to each collective. Markers change the numbers of flows, and are late after a short computation. A new column breaks players that read by position, as the bundled ones in stored folders do. So the id goes last in `after` with a leading zero: that [stalled old players](leading-zero-stalls-old-players.md), and is now only in a second list. `src/earlier` gives earlier models' folders their own waits.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_every_iteration_of_a_training_step_waits_for_its_slow_replica` and `test_entering_a_collective_costs_no_latency`
- **Cost:** Lists have one more id in each relaying row. The coordinator holds a whole iteration of a repeated ring; not measured.
