# A refused `resume` deleted 499 sound epochs

- **Found by:** a model's reading of the code.
- **How it showed:** one damaged byte in an old epoch, mended from a worker, and then a refusal by `ulimit -n`, left one epoch of those 500.
- **Cause:** mending an epoch wrote its joined file again under a new name. `FolderMark` undid a refusal by removing all that this process had written, and so removed the only copy of the others.
- **Fix:** a file of its own outranks a joined one, so a mend writes one file and a joined file is rewritten only when a standby sets a sound manifest aside. Only a commit starts a join. `FolderMark` takes away only what an attempt to run has added: its incarnation, its uncommitted segments and its new stored files. What came from the workers precedes the attempt and stays, and a manifest or a deposit ends all undoing.
  Staging a rebuilt folder elsewhere was the other way. It was not taken, since drained workers rely on that folder before the run is sure to go on. So the promise changed from "`committed/` is as it was" to "has lost nothing".
- **Test:** `test_a_refused_resume_keeps_the_joined_epochs_that_it_has_mended`, `JoinedFiles.mending_one_writes_no_other`, and `FailingCalls`, which fails each disk call of a resume, a standby and a worker in turn, with three epochs to a join.
- **Cost:** a mended epoch keeps its own file for good. Reading a joined epoch takes one failed `open` more.
