# An atomic on a key that had just been deregistered succeeded

- **Found by:** reading `Nic::fail_if_unreadable` and its callers
- **How it shows:** an atomic that arrives within a bus delay of `ibv_dereg_mr` completes with the value 0, and changes nothing. A lock would seem to be taken.
- **Cause:** the NIC checks a response's pieces when the host answers, and an atomic's response had none.
- **Fix:** it has its word as a piece, and so fails with a remote access error.
- **Test:** `Vanishing.a_key_fails_the_atomic_that_is_on_the_bus`
