# A process that was stopped amid a TCP write blocked all other writers

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** Another process's `send` with `MSG_DONTWAIT` never returned.
- **Cause:** The thread was parked while it paid for a packet, with the socket held.
- **Fix:** A thread that pays for packets is not parked. It stops when its call returns or waits.
- **Test:** `test_a_process_that_is_stopped_amid_a_write_leaves_the_socket_to_others` in `tests/e2e/execution/test_shared_sockets.py`.
- **Cost:** None.
