# A restartable sequence on a shared core stores early (open)

- **Found by:** the review of [the fix for a core of one's own](restartable-sequence-stores-early.md).
- **How it shows:** Another core sees the store that ends a sequence of 54 µs at that sequence's start. Real sequences last a nanosecond or two.
- **Cause:** The threads of a core act in turn at every access, and would abort each other for ever. So such a sequence runs all at once.
- **Built, and not kept:** The thread waits as anywhere. When a sharer comes due meanwhile, the sequence takes the whole core for the rest of that wait, and the sharers are put off by as much.
  The script then passed, with 54,044 ns, and single steps gave the same counts. But the sharer never gets that time back. These are its rounds in 200 µs, beside a loop of sequences:

  | Instructions in a sequence | Today, which is half of the core | With it |
  |---|---|---|
  | 8 | 123,659 | 86,023 |
  | 206 | 123,663 | 8,953 |

  That is a larger wrong answer than the old one, and at the length of real sequences.
- **Weighed, and not built:**
  - Giving the time back needs the sharers to run faster for a while. That is a scheduler with time slices, which CPU times, proofs of loops and the look ahead would all have to follow.
  - Paying first, and then running all at once, makes the loads late by as much.
  - Aborting whenever a sharer has changed what the sequence read would abort far more sequences than Linux does, whose slices last milliseconds.
- **Test:** Its script, which is expected to fail.
