# The `rdma` player failed the run if one flow outlasted millions of later ones

- **Found by:** a model's reading of the code.
- **How it showed:** An endless flow beside 8.4 million others aborted the run.
- **Cause:** Both ends take a queue pair's number from the flow's id, so that nothing but the flows crosses the network. That has 23 bits, and ids have 27.
- **Fixed in part:** The numbers no longer go round through the lowest 2²⁰. Those stay with the first flows and with endless ones, so these may last for ever. A later flow that has an end still fails the run, by name, if it outlasts 7.3 million.
- **What failed:** Weighed, and not built. Only one end sees a clash, so to choose another number takes a message, which would be timed. Wider numbers do not fit RoCE's header, or a brief packet's word. Dropping the older flow would be a wrong result in silence.
- **Test:** `test_an_endless_rdma_flow_outlasts_any_number_of_others` in `tests/e2e/traffic/test_true_times.py`. The script in `tests/faults/known_bugs` shows the rest.
- **Cost:** Flows beyond the 8.4 millionth get other numbers, and so other paths under ECMP.
