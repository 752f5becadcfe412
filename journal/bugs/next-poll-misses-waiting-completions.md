# `ibv_next_poll` missed completions that waited

- **Found by:** a model's reading of the code
- **How it showed:** It returned `ENOENT` for a completion that had come 190 µs before.
- **Cause:** It believed the count that the poll before had been told.
- **Fix:** It asks the device each time, and the count is gone.
- **Test:** `tests/e2e/rdma/test_verbs.py`, `completing_within_a_poll`
- **Cost:** The `ibv_next_poll` that ends a batch now costs what the others do.
