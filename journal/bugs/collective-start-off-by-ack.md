# A collective took 0 ns after a late acknowledgement

- **Found by:** a tester's check of results against the manual
- **How it showed:** 0 ns for 9,826 in `collectives.csv`. It now shows 9,664.
- **Cause:** Under `completion: sender` an arrival is known only by its acknowledgement, whose trip was taken to be an empty network's.
- **Fix:** A flow's own end bounds its start too: it began at least its ideal time before. That is only a bound, since no report has the arrival itself. So players now append the ends of such waits to `wait_ends.csv`. **One that does not** keeps the estimate.
- **Why no record can give it:** A player sent each flow as two datagrams, 20 us apart, and an argument said which of them was padding. The two runs had one digest and the same trace of all packets. By the player's own `wait_ends.csv`, the second iteration began at 104,190 ns in one and 124,190 in the other. Only the program knows which packet completes a flow. Leaving the cell empty would take the table from the players that follow 0.3.0's manual.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_a_late_acknowledgement_does_not_shorten_the_next_collective` and `test_a_collective_starts_when_its_wait_is_over_though_all_acknowledgements_queue`
- **Cost:** `job_flows.csv` has a further column. Runs that ask for the file have other digests, and their players one more call at the start.
- **Since model 11:** Both ends report, and the host records each start. So nothing is estimated, and `wait_ends.csv` is gone.
