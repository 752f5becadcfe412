# In a point of several intervals, a cut one counted as a whole one

- **Found by:** recomputing random sweeps' figures from their tables, by a model
- **How it showed:** With over 1,000 intervals and a `measure.from` inside one, a port's first utilization was 0.325 for 0.390. The last point had the same fault, and so had goodput and paused shares.
- **Cause:** A point was the plain mean of its intervals' rates, though a cut interval's rate is over less time.
- **Fix:** Each interval counts by its measured time.
  The checker's other complaints were its own mistakes: it gave all groups the same ranges of sizes, divided a cut interval's counts by a whole one, and began a reply with its request.
- **Test:** `tests/e2e/reports/test_cut_intervals.py`
- **Cost:** None.
