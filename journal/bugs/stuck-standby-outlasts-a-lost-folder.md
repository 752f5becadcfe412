# After a lost folder, `resume --standby` cannot replace a standby that has no majority

- **Found by:** a model's test of the operator's tools.
- **How it shows:** the run is rebuilt from the workers and goes on, but with "cannot start the standby on spare: it exited with status 2; going on without it". With the folder kept, the old standby gives way and the new one follows.
- **Cause:** the old standby holds its folder's lock until `--join-timeout`. It gives way only to a `resume` that knows its address and its secret, from `committed/term` and `committed/standby`, and both were lost with the folder.
- **Open.** No fix was built. To do without the secret would bring back [a stranger's power to end a standby](run-id-ends-a-standby.md). The workers would have to keep it with their copy of the run, in a closed file, or the new standby would have to ask the holder of the lock to leave, since it can read that folder.
- **Test:** `tests/faults/known_bugs/cluster/stuck-standby-outlasts-a-lost-folder/`, which shows it, and passes with `CONTROL=1`.
