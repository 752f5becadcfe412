# An epoch in which one worker's hosts wrote over 4 GiB never committed

- **Found by:** a model's reading of the code for fixed limits
- **How it showed:** The worker was dropped for a message that was too long, again and again.
- **Cause:** A segment is one message, and messages were limited to 4 GiB.
- **Fix:** Only `status`, whose secret is weaker, has a limit. That also covers the copies for workers and the standby.
- **Test:** `tests/transport/framing_test.cpp` checks only that the limit is gone. The case itself needs 18 GB, and was run once.
- **Cost:** An epoch's records still pass through memory whole.
