# A held queue vanished from `ports.csv`

- **Found by:** a model's reading of the code
- **How it showed:** After 1 ms the table said that a port with 201,400 bytes was empty.
- **Cause:** Rows ended for any port that stood still, and only `paused_ns` tells a reader that the last one holds.
- **Fix:** Rows end only for a paused port.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_a_held_queue_has_all_its_rows`
- **Cost:** A queue that is held for ever has a row for each interval up to the run's end.
