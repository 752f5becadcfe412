# `--mca pml ob1` aborted a job on hosts with RDMA

- **Found by:** a model's reading of the launcher
- **How it showed:** The ranks could not reach each other.
- **Cause:** The launcher left Open MPI no byte transport but `self`.
- **Fix:** It shuts out only those for RDMA. As on a real cluster, windows have an option of their own, which the manual now gives.
- **Test:** `tests/e2e/programs/test_mpi.py`, `test_an_option_chooses_tcp_beside_rdma`. The older test of the example looked for TCP's goodput under `tcp`, where the table has `6`, so that check could not fail. It now looks for `6`.
- **Cost:** None.
