# A traced host lacked the switches' messages

- **Found by:** a model's reading of the code
- **How it showed:** With `trace.packets: [0]`, no message to h0 was in the trace.
- **Cause:** A message was traced only in the sample, or under `all`.
- **Fix:** It is traced if its receiver is.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_messages_are_traced_and_logged...`
- **Cost:** None.
