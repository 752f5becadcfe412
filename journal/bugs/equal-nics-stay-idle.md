# Of several equally good links, only the first carried flows

- **Found by:** a model's test with a SimAI topology with four NVSwitches in a server
- **How it showed:** An all-to-all of eight GPUs took 575 us, the time of one link, and its ideal was as wrong.
- **Cause:** Of equally good pairs of NICs, every flow that named none got the lowest.
- **Fix:** They take turns: by the sum of the two hosts' numbers, and by the flows between the two. A ring has one flow on a hop at a time, so turns alone left it as slow: a trace's collectives cut each piece into a flow for each link. A hash, as in SimAI's NIC, would add collisions that belong to neither the trace nor the network. Taking turns by a file's line fails for sorted rows, where line and destination rise together and skip every other link.
- **Test:** `tests/e2e/traffic/test_traces.py`, `test_equally_good_links_share_the_flows`
- **Cost:** Traces, files, collectives without `nics` and single incasts move on such graphs. One flow still uses one link, so a built-in ring needs `nics` to use several.
