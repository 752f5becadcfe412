# A lost message to a rack was logged to a host

- **Found by:** a model's reading of the code
- **How it showed:** Its `dst` was the rack's first host.
- **Cause:** Only the trace translated such a destination.
- **Fix:** The trace and the drops share `logged_destination`.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_messages_are_traced_and_logged...`
- **Cost:** None.
