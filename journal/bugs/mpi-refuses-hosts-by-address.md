# `mpirun` could not start a host by its address

- **Found by:** a model's reading of a public report about Open MPI
- **How it showed:** A host file of addresses failed with `"198.18.0.2" is no list of hosts`.
- **Cause:** `mpi` took a call for that of a remote shell only if the first word began with `h`.
- **Fix:** It goes by the name of the link that it is called by, and passes over a `user@`. It still listens only on IPv4.
- **Test:** `tests/e2e/programs/test_mpi.py`, `test_a_host_file_may_have_addresses_and_users`
- **Cost:** None.
