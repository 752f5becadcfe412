# A stop began a timed call again on Linux's stack

- **Found by:** a lead of the stacks test
- **How it showed:** A `recv` with `SO_RCVTIMEO` went on after a stop and a continue, where natively it gives `EINTR`.
- **Cause:** The runtime restarts every interrupted call for which no handler ran.
- **Fix:** If the kernel answers a stop with `EINTR`, that is final.
- **Test:** `tests/e2e/test_socket_details.py`, `test_a_stop_ends_a_call_that_has_a_timeout`
- **Cost:** None.

On the model's stack a stopped thread stays in its call, and keeps its deadline.
