# A sweep's idle worker left with status 0, whatever it held

- **Found by:** a model's reading of the code
- **How it showed:** The worker with a waiting run's checkpoint, or with later epochs than its folder, exited with 0 at SIGTERM.
- **Cause:** Only a run that is under way looked after workers' disks.
- **Fix:** The dispatcher holds a notice until the worker has said what it holds. One with the state of a run that can go on, but is not under way, exits with 1.
- **Test:** `tests/e2e/sweeps/test_queued_status.py`
- **Cost:** It also exits with 1 if the coordinator happens to have all that it holds.

Keeping the worker until that run starts could take hours, and for ever if it is the only machine.
