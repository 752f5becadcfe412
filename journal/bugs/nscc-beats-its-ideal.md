# A flow that NSCC sprayed beat its ideal

- **Found by:** a tester's check of results against the manual
- **How it showed:** A slowdown of 0.34 over four slow uplinks. It is now 1.34.
- **Cause:** Only the switches were asked whether a flow may use several paths.
- **Fix:** The RDMA transport is asked too: `nscc`, or any whose parameter `paths` is above 1. Counting all paths always was dropped, as a lone flow under ECMP would then have a slowdown of 4. No record says which ports a flow of any other transport used, but its time can: one that beats a single path gets the ideal of all, as do all flows of its class and of its program once that is certain. A first fix left earlier flows the ideal of one path. Now the tables of flows are derived again at the end, from the ledger.
- **Cost:** A run that learns so late reads its ledger once more at its end. A run in which no flow is quicker than one path shows no spreading, and keeps that path's ideals. So, but for the quicker flows, does one with a fault that reroutes.
- **Since model 11:** A network gives a flow [one ideal](../ideal-times.md#one-ideal-for-a-network), which replaces this fix and leaves nothing open. `tests/e2e/results/test_ideal_times.py` has the tests.
