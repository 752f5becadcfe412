# An RDMA region in memory that was also a UMEM carried stale bytes

- **Found by:** a model's test of devices.
- **How it showed:** An RDMA write succeeded and left the old bytes, if the buffer became a UMEM after `ibv_reg_mr`, or had been one before a `fork`.
- **Cause:** Pages move into the host's block for a UMEM, and back, by a new mapping. The keys took that for an `munmap`, and kept the old pages.
- **Fix:** Keys follow the pages both ways.
- **Test:** `tests/bpf/test_bpf_beside_rdma.py`, in six orders of the steps.
- **Cost:** A store to such a region always changes to its process, as for shared memory.
