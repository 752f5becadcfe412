# One damaged file spoiled both kept checkpoints

- **Found by:** damaging each file of a stopped local run
- **How it showed:** `resume` tried both checkpoints, and replayed from time zero.
- **Cause:** Each checkpoint referred to the page files of the last.
- **Fix:** Where the workers have one state folder, a checkpoint refers to the files of the last but one, and copies the bundles that only the last one has, checking each.
  Two page stores used in turn, as first designed, would have doubled the table of hashes and lengthened the pause. The copy does neither.
- **Test:** `CheckpointFile.of_two_that_stand_apart_neither_needs_a_file_of_the_other`, and the two after it
- **Cost:** In such a run, a page that lasts is written and kept twice. Formats are unchanged.
