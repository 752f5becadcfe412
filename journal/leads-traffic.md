# Leads on settings and traffic

| Lead | Verdict |
|---|---|
| `--set seed=` gives the default | [Fixed](bugs/empty-set-gives-the-default.md) |
| An expert all-to-all does not await its own acknowledgements | [Fixed](bugs/rank-computes-while-its-flows-are-under-way.md), for rings too |
| Under `planes`, a lone last rank's markers have no route | [Fixed](bugs/lone-ranks-marker-crosses-planes.md) |
| Replies are offered at their request's start | [Fixed](bugs/replies-offered-before-they-could-begin.md) |
| A training step drops one pass's delay | True by reading, and not run. The first stage's last backward passes lose time if the acknowledgement of its last forward flow comes more than a forward pass late. |
| Pipelined GOAL rings take 1.68 times LogGOPSim's time, and one `alltoallv` 0.65 | Not run again. [Short computations did add up](bugs/short-computations-add-up-in-a-trace.md). |
| A hierarchical all-to-all's ideal is 15% low | Not tried |
| `weights: off` and `telemetry: {}` are refused; the schema refuses a bare variant; 100,000 vars load slowly; a resolved file without `host` gets model 1's defaults | Not tried |
