# A training step's rank computed while it was still sending

- **Found by:** a tester's check of a lead against the manual
- **How it showed:** Behind a slow link, a computation began before the rank's all-to-all had been received.
- **Cause:** A rank awaited the acknowledgement only of a send to another stage. It left a ring or an all-to-all with what it received.
- **Fix:** A computation also awaits all that its rank has sent since the last one. Collectives that follow each other without a computation do not, so they gain no latency.
- **Test:** `tests/e2e/traffic/test_contributions.py`, `test_no_rank_of_a_training_step_computes_while_it_sends`
- **Cost:** A computation after a collective between hosts begins a one-way latency later, in the ideal too, and has up to four times the waits.
