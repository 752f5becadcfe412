# Shared windows aborted on hosts with RDMA

- **Found by:** a model's reading of the launcher
- **How it showed:** `MPI_Win_allocate_shared` gave `MPI_ERR_INTERN` under Open MPI 4.
- **Cause:** The launcher allowed only `ucx` for windows, and only `sm` makes shared ones.
- **Fix:** It allows both.
- **Test:** `tests/e2e/programs/test_mpi.py`, `test_ranks_share_windows_and_reach_each_others[rdma]`
- **Cost:** None.
