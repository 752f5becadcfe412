# `homa` aborted when a request arrived twice

- **Found by:** a model's test of the baselines with HomaModule
- **How it showed:** A burst of 3,000 flows ended with "flow 2823 is not in the list". Another run reported 92.9 MB of 90 as carried.
- **Cause:** Late packets make the module begin an ended call again. The player counted requests without reading their piece, so a repeat could also finish a flow early.
- **Fix:** The receiver keeps each flow's set of pieces, and only answers a repeat. At the end, a partial call whose number was counted before is left out.
- **Test:** `tests/e2e/baselines/test_homa_player.py`. With 9edb958, 12 runs whose flows all finish carry exactly their bytes.
- **Cost:** 24 bytes for each request that a host has received.
