# Threads that shared a TCP socket wrote in parallel

- **Found by:** a model's test of programs, written to break a promise.
- **How it showed:** On four counted cores, 4,000 writes that cost 6,260 µs took 1,905. On Linux's stack, four writes of 1 MB took the time of one.
- **Cause:** The model opened the socket to others before a write's last piece was paid for. Linux frees its lock before any of its work is.
- **Fix:** The model holds the socket for every piece. A stream socket of a counted Linux remembers when its last write's work ends, and the next write sleeps until then.
- **Test:** `test_small_writes_of_several_cores_follow_one_another` in `tests/e2e/execution/test_shared_sockets.py`, and `test_writes_to_one_socket_follow_one_another` in `tests/counted_linux/`.
- **Cost:** None.
