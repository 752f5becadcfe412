# On Linux, `sctp` overflows its own socket in an all-to-all

- **Found by:** a lead of a test of the baselines
- **How it shows:** Eight hosts that send each other 2 MB lose 1,698 packets at full sockets, and take 1,846 µs. The player of 0.3.0 loses 1,255, and takes 1,878 µs.
- **Cause:** It does not read while a send waits for Linux's send buffer. With `net.core.wmem_default` at 16 MB nothing is lost, and it takes 1,298 µs.
- **Fix:** A socket that is full keeps its datagrams in the player, which goes on reading. Nothing is lost, and it takes 1,338 µs.
  The queue is the socket's and not the peer's, since all peers wait for the same room. The other UDP players pace all that they send, and still wait.
- **Test:** `tests/e2e/baselines/test_players.py`, `test_sctp_reads_while_linux_has_no_room_for_its_sends`
