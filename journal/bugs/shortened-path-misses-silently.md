# `/experiment/../tmp` missed a shown folder

- **Found by:** reading the runtime
- **How it showed:** A script took its default, in a complete run.
- **Cause:** Scratch folders were exempt from the check for shortened paths.
- **Fix:** In part. A miss in one that the program has entered stops the run, if the shown neighbour has the file. A miss from outside is named under `unsupported_calls`.
- **Test:** `tests/e2e/inputs/test_short_name.py`
- **Cost:** One more question for each miss in a scratch folder.
- **Fix, later:** [by what the host has in writing](upward-search-stops-a-sound-run.md). A miss in `/etc` or `/bin`, or of a library, stops the run where the path is written from `/experiment`. Where it is computed, or written both ways, the miss is only named.
- **Fix, in model 11:** [A path means what it says](../paths-mean-what-they-say.md), so such a path misses as it does on Linux. See `tests/e2e/inputs/test_short_name.py`.
