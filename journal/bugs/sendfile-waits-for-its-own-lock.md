# sendfile-waits-for-its-own-lock

- **Found by:** an independent test of the fixes.
- **How it showed:** on a counted Linux, `sendfile` of 20 MB took 256 ms for 2.6. A regression of cb77dc83.
- **Cause:** each piece slept on the lock of the one before, without paying for its work, so the debt grew.
- **Fix:** a writer pays what it owes before it waits for the socket.
- **Test:** `test_sendfile_does_not_wait_for_its_own_pieces`.
- **Cost:** none.
