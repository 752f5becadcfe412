# An RDMA transport's defaults were not recorded

- **Found by:** a check of what an earlier fix had left
- **How it showed:** The `experiment.yaml` of a run under DCQCN did not say its `cnp_interval`.
- **Cause:** The transport's code chooses them as each NIC starts.
- **Fix:** Loading starts the transport as each NIC will, and lists what it chose under `rdma_defaults`. Under `parameters` they would bind a later run at another rate, and another transport would refuse them.
  A default outside its parameter's range stands for none, and is left out.
- **Test:** `tests/e2e/baselines/test_laws.py`, `test_a_transports_defaults_are_recorded_and_bind_no_later_run`
- **Cost:** One more start of the transport for each NIC. Earlier releases refuse the new key.
