# Others could read the names of private files while a folder was rebuilt

- **Found by:** a model's reading of an earlier fix
- **How it showed:** `resume` stored the workers' manifests and segments in an open folder, and closed that only once their pins showed a private file. If it waited for a worker, or was killed, the folder stayed open.
- **Cause:** Only the whole history and the launch's policy tell whether the folder must be closed, and both are read from the ledger after the import. An old backup that gained later epochs had the same gap.
- **Fix:** An import takes from other users the right to search `committed/` before it stores anything. They get it back once the folder has been closed like its inputs.
  The right to list it stays, so the mode itself remembers who may search it, and [its sticky bit](resume-reopens-a-closed-ledger.md) that an import barred them. Closing the output folder instead would have hidden whether its owner or the rebuild had done so.
- **Test:** `test_a_folder_is_closed_all_through_its_rebuild`, which kills `resume` in that gap
- **Cost:** One sync. After a rebuild that was refused or killed, others cannot read `committed/` until a `resume` has opened the run.
