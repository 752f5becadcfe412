# `MPI_Get` within a host never ended

- **Found by:** a model's test of Open MPI with two ranks on a host
- **How it showed:** Without RDMA, Open MPI printed `Read -1, expected 262144, errno = 38` for ever.
- **Cause:** Its shared memory uses `process_vm_readv`, which hosts lack, and one-sided calls have no other way to fall back on.
- **Fix:** The launcher has Open MPI 4 emulate that copy. Open MPI 5 and MPICH were not tried.
- **Test:** `tests/e2e/programs/test_mpi.py`, `test_ranks_share_windows_and_reach_each_others[tcp]`
- **Cost:** Large messages within a host take another path, so their times move.
