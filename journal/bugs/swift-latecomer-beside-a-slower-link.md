# A late Swift flow takes the link if another path has a lower rate

- **Found by:** other inputs of a fixed bug, tried by a model
- **How it showed:** Under flowlets over paths of 100 and 10 Gb/s, three flows got 11, 11 and 76 Gb/s.
- **Cause:** By reading, a sounding has no payload, and the time added for one is the largest of the paths'. So a latecomer on the quick path keeps the slow path's base round trip.
- **Tried, and undone:** Adding the smallest instead. Of four seeds, two had 11, 11 and 76. One of them then got 31, 28 and 38, but the other 5, 5 and 88.
- **Fix:** [The fabric adds up each packet's waits](../swifts-base.md).
- **Test:** `tests/e2e/baselines/test_chosen_paths.py`
