# Leads on settings and traffic

| Lead | Verdict |
|---|---|
| `--set seed=` gives the default | [Fixed](bugs/empty-set-gives-the-default.md) |
| An expert all-to-all does not await its own acknowledgements | [Fixed](bugs/rank-computes-while-its-flows-are-under-way.md), for rings too |
| Under `planes`, a lone last rank's markers have no route | [Fixed](bugs/lone-ranks-marker-crosses-planes.md) |
| Replies are offered at their request's start | [Fixed](bugs/replies-offered-before-they-could-begin.md) |
| A training step drops one pass's delay | [Fixed](bugs/first-stage-skips-backward-passes.md) |
| Pipelined GOAL rings take 1.68 times LogGOPSim's time, and one `alltoallv` 0.65 | No bug. [Both follow from how the two models share a link](traces.md#two-suspicions). |
| A hierarchical all-to-all's ideal is 15% low | No bug. Flows inside a host share their NIC's `internal_rate`, and a job's ideal counts only the sharing of hosts' links, as the manual says. Four hosts of four NICs took 1.03 times theirs. |
| `weights: off` and `telemetry: {}` are refused | No longer, by reading |
| 100,000 vars load slowly | No longer: an unused one is refused after 2 s |
| A resolved file without `host` gets model 1's defaults; the schema refuses a bare variant | [Both fixed](bugs/resolved-file-gets-the-first-defaults.md) |
| Traffic runs though no program has `{flows}` | It stays so. The manual gives the list's path, and stored runs' programs open it themselves. Such a run reports no flow, and says so. |
| `resume` does not compare how a run of model 6 or before read its trace | No release before model 7 had traces |
| `verify` lets a switch without PFC hold packets for ever, and needs no row of a node in `counters.csv` | Not tried. The second is true by reading, of a folder whose checksums and sums were edited to fit. |
