# A sweep gave an unfinished job infinite waiting and computing

- **Found by:** a model's test of the operator's tools
- **How it showed:** All four parts of a job that `stop` cut were `inf` in `sweep.csv` and `means.csv`.
- **Cause:** Every null of a row was taken for infinity, though of a job's figures only its completion time means that.
- **Fix:** The other nulls are left out of the row. Their means are empty if any seed's job lacks them.
- **Test:** `tests/e2e/reports/test_job_figures.py`
- **Cost:** None.
