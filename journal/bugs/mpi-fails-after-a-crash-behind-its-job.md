# `mpi` failed a run if a host crashed after the job, and came back

- **Found by:** a model's test of [an earlier fix](mpi-fails-the-run-after-a-hosts-crash.md), on the real system.
- **How it showed:** The job had succeeded, and the run aborted with "cannot reach mpi on h0".
- **Cause:** The file by which a host knew that it had been there went at the job's end.
- **Fix:** It stays, in `/var/tmp`. A twin in `/tmp`, which a crash empties, tells a later life from a second job of the first, which must still name a first host that never listens.
- **Test:** `test_a_job_ends_well_without_a_host_that_has_crashed` in `tests/e2e/programs/test_mpi.py`.
- **Cost:** None. A first host that comes back runs the command again, as any program does, and fails by name if the others have ended.
