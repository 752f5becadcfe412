# A signal during `--or-resume` left `.inputs-XXXXXX`

- **Found by:** a test of the Slurm script.
- **How it showed:** The folder stayed in the results.
- **Cause:** Only a destructor removed it. So it was with the folder of `plan`.
- **Fix:** A process of its own waits on a pipe, and removes the folder if its owner is gone. Blocking signals meanwhile would have made a launch on a hanging mount deaf.
- **Test:** `TemporaryFolder.is_removed_if_a_signal_ends_its_process_group`.
- **Cost:** One process during those commands.
