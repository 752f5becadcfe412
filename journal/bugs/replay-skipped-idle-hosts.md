# A replay was not checked for the hosts that a segment left out

- **Found by:** a model's reading of the change that leaves unchanged hosts out of segments. No release had it.
- **How it would show:** A host that was restored with a wrong digest, or whose digest moved on only one side, passed the comparison
  with the committed epoch if its link and its list of files showed nothing. The wrong digest would be committed at its next change.
- **Cause:** Only hosts that both segments listed were compared. That used to be all of them.
- **Fix:** A partition records one sum of hashes for the totals that it leaves out, in 8 bytes. With those listed, it gives a sum over all hosts
  that does not depend on the placement. Segments of the releases list every host, and so need none.
- **Test:** `UnchangedHosts.a_replay_on_other_partitions_differs_just_when_some_hosts_totals_do`.
