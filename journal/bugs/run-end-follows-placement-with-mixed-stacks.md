# With RDMA and both stacks, a run's end followed the placement

- **Found by:** a model's random comparison of placements.
- **How it showed:** One experiment ended microseconds apart on one worker and on two, with other digests.
- **Cause:** A host whose programs are gone keeps the run going while its stack may still send. The model's stack took any armed timer for that. But the RDMA devices' timer is armed only for the events of the present activation.
- **Fix:** Only timers that a pause would hold count, and those are the host's software's. So a fault that is still to come no longer lengthens such a run either.
- **Test:** `test_mixed_stacks_beside_rdma_end_at_one_time` in `tests/e2e/execution/test_any_placement.py`.
- **Cost:** None.
