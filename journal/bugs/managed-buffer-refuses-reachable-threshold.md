# A threshold that a managed buffer reaches was refused

- **Found by:** a model's reading of the code
- **How it showed:** With `.manages_buffer`, `ecn.min` was held to what the unused `alpha` allows.
- **Cause:** The check ran before the code was read.
- **Fix:** For a group with own code it runs after that, and a managed lossy queue may have the whole buffer.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_a_managed_buffer_marks_beyond...`
- **Cost:** DCQCN's default thresholds and the default `header_buffer` still go by `alpha`.
