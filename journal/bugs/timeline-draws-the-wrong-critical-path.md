# A timeline marked the wrong critical path of a trace

- **Found by:** a model's reading of the code, and then a run
- **How it showed:** A trace ended with 5 ms of computation on one host. The figure marked two other hosts' exchange, and ended at 0.13 ms.
- **Cause:** The path began at the last flow, and `trace_ends.csv` was never read. The manual gave the same recipe.
- **Fix:** It begins at the last computation where that ends later, and draws it too.
- **Test:** `tests/e2e/reports/test_job_figures.py`
- **Cost:** None.
