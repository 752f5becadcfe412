# `ss` and `/proc/net` misreported the model's queues

- **Found by:** a model's comparison of the two stacks
- **How it showed:** UDP's Recv-Q was one datagram, a listener showed no backlog, and connections without a descriptor were missing.
- **Cause:** The list was made from the processes' descriptors, and the queues from their `ioctl`s.
- **Fix:** The queues come from the sockets themselves, and TCP adds the connections that no socket has. `ss -m` is named as unsupported.
- **Test:** `tests/e2e/sockets/test_listed_sockets.py`, on both stacks
- **Cost:** `ss -i` has no details for a connection without a socket.
