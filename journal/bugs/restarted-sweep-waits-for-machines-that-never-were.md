# A restarted sweep took each returning worker for a machine

- **Found by:** a model's run of a pool whose coordinator was killed
- **How it showed:** All idled for 20 s.
- **Cause:** The scheduler was told to expect as many machines as workers had joined.
- **Fix:** Workers that one has started for further runs count with it.
- **Test:** `tests/cluster/muster_test.cpp`
- **Cost:** None.
