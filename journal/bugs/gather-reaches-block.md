# A gather could read other hosts' packets

- **How it showed:** in reading the translator. A gather, a `bt` or an access through a moved FS base reached its host's block, the runtime and the staged packets.
- **Cause:** these were not checked. Their host only left its pack first.
- **Fix:** each lane that the mask chooses is checked, and so is the word of a bit's number. `wrfsbase` checks its value, and once a base strays, the process's code is translated anew with checks on every use of FS. What cannot be checked and the fixed CPU lacks, such as AMX, gets SIGILL.
- **Test:** `tests/e2e/execution/test_confinement.py`, and gathers in the differential test.
- **Cost:** ten instructions a lane, not timed. Such a host now stays in its pack.
