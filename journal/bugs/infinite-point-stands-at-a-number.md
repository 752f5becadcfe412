# An infinite slowdown stood on the tick 2

- **Found by:** a model's look at a report in which no flow had finished.
- **Cause:** arrows stand at twice the highest finite point, or at 2, and the axis went on counting up to there. A saved figure has no caption to say what an arrow means.
- **Fix:** that height has the tick ∞, and no number stands near it. So it is in the figures against a swept key.
- **Test:** `test_an_infinite_point_stands_at_no_number`
