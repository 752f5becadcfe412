# Two `calc`s that reports of one nanosecond release go in the order of the rows

- **Found by:** [the fix](reports-of-one-nanosecond-go-by-rows.md) for a `calc` and a send, which left it.
- **How it showed:** A job took 1.105 ms in one order of two tied rows, and 2.105 ms in the other.
- **Cause:** The processor chooses at the first row, and the player is told at once of the starts that follow.
- **Fix:** None. It is open. That page has the attempt that was built, to choose after a write's last row, and no other was. To choose anew would take back starts that were told. To wait for a later report would tell of most starts only when they are due.
- **Test:** `tests/faults/known_bugs/numbers/tied-calcs-go-by-rows`, which is expected to fail.
- **Cost:** None.
