# An epoch was joined to the successors of another attempt that bore its name

- **Found by:** the seeded simulation, with seed 704641 of the machines that return late
- **How it showed:** "the results are spliced". It takes a program that is not deterministic, an epoch that is run again while a part of it is out of reach, and the return of that part.
- **Cause:** A replacement keeps the identity of its original, and an import picked either, whichever the next epoch had gone on from. The first guess was a replacement before the original's successors. The seed has the reverse, but both could happen: that way round nothing was compared, and the other way a single epoch's difference was only a note.
- **Fix:** Before an import joins the epochs of two coordinators, it compares the earlier with all others of its name, as a replay would. A difference is a conflict, and both histories are kept.
- **Remains:** If the other attempt still lacks a part, or covers another time, the two cannot be compared and the epochs are joined as before. To run them again instead, a replacement would have to record which successors it was proven against, which is a new stored format.
- **Test:** `Fork.what_follows_a_rerun_is_joined_to_the_original_only_if_the_two_agree`, and its reverse. They failed with the fix too, until their segments had a host's digest, as real ones do.
- **Cost:** An import reads the attempts at each such joint once more.
- **Since model 11:** that fix is gone, and nothing remains. [Epochs join by content](../epochs-join-by-content.md).
