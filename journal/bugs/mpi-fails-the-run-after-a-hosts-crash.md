# After a host's crash, `mpi` failed a run whose job had succeeded

- **Found by:** a model's reading of the launcher.
- **How it showed:** The first host tried to dismiss a dead one until TCP gave up, and never dismissed those behind it.
- **Cause:** Each host was dismissed by a new connection.
- **Fix:** A host keeps the connection by which it greeted the first, and ends when that is closed. While it serves it has a file `.mpi-PORT`, so after a crash it knows that a first host that never listens has ended.
- **Test:** `test_a_job_ends_well_without_a_host_that_has_crashed` in `tests/e2e/programs/test_mpi.py`.
- **Cost:** A host that comes back after the job's end tries for 13 s of virtual time. One that crashes for good before it has greeted still fails the run.
