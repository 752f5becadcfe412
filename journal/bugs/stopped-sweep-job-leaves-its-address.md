# A sweep's Slurm job that was stopped left its address

- **Found by:** the batch script, with stand-ins for Slurm's commands
- **How it showed:** The next job's workers dialed it for 5 s, so jobs of 7 s got nowhere.
- **Cause:** Under `set -e`, the trap's `wait` ended the script before it emptied the file. A job that was killed left it too.
- **Fix:** The trap empties it first. So does a new job before it starts workers, if nobody has the turn.
- **Test:** `tests/e2e/cluster/test_batch_script.py`, the two tests of the address
- **Cost:** None
