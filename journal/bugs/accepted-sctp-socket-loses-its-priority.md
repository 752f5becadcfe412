# An accepted SCTP socket lost its program's priority

- **Found by:** a model's test of the sockets against the manual
- **How it showed:** Most of its packets went at priority 0.
- **Cause:** SCTP's `accept` does not copy the listener's TOS.
- **Fix:** Each accepted socket of a program with a priority is given it anew.
- **Test:** `tests/e2e/linux/test_linux_routes.py`, `test_an_accepted_sctp_socket...`
- **Cost:** One or two calls into the kernel for such an `accept`.
