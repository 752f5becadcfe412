# `SWITCH_FULL` dropped packets of other queues

- **Found by:** a model's reading of the code
- **How it showed:** Under fair queueing, a sender whose queue never filled lost a quarter of its packets.
- **Cause:** The lots were drawn among the last arrivals of the whole priority.
- **Fix:** Only packets of the queue that `admit` chose take part.
- **Test:** `tests/e2e/switches/test_own_queues.py`, `test_a_full_queue_loses_only_its_own_packets`
- **Cost:** The draw walks back past the other queues' packets.
