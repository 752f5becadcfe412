# A `rate` fault held its link long after `until`

- **Found by:** a model, by reading the code.
- **How it showed:** A link had 10 Mb/s for 100 µs, and one packet began in that time. It took 3.3 ms, and a flow that started 0.9 ms after the fault took 2.3 ms in place of 5 µs.
- **Cause:** Ports and both kinds of NIC sent a whole packet at the rate of its first bit. So a packet that began just before a fault also escaped it.
- **Fix:** Each bit leaves at the rate of its own time, by `FaultPlan::serialization`. An RDMA NIC asks for that when a packet would last beyond its present rate, and no steady sender begins such a packet.
  A host's NIC knows one rate in an activation, which ends where that does. So the worker corrects the end of a packet that lasts beyond it, and the host learns the true end in its next activation. A table of all changes in the host would have had no bound.
- **`verify`** adds the bits up by itself, and is exact where no fault is drawn. Where a drawn fault may begin or end within a packet, it now allows any time from the quickest to the slowest that the draws could give. Folders up to model 14 keep the old rule.
- **Test:** `test_a_slowed_link_is_free_soon_after_its_fault` in `tests/e2e/switches/test_slowed_nics.py`. The test there of each packet's time, and the naive simulator, stated the old rule, and now state the new one to the picosecond.
- **Cost:** Results move in runs in which a `rate` fault begins or ends under a packet.
