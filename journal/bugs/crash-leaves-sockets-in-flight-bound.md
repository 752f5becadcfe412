# Descriptors in flight outlived a crash

- **Found by:** a model's probe of what a crash leaves.
- **How it showed:** The restarted program could neither bind its port nor take its lock.
- **Cause:** A Unix socket that is in flight to itself holds itself, and the files beside it.
- **Fix:** The host lists the messages that carry files, and a crash empties them. After a plain exit such a circle still stays, where Linux would collect it.
- **Test:** `test_a_crash_frees_what_a_socket_in_flight_to_itself_holds` in `tests/e2e/programs/test_what_outages_leave.py`.
- **Cost:** None.
