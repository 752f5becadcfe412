# Counters that were renamed into place had no writer

- **Found by:** a test of the fix of two-rows-pass-for-two-programs, by a model
- **How it showed:** `retransmissions` was unknown though both programs reported, or one program's count stood for both.
- **Cause:** Only writes to a file that already had the name were copied to `counters.by.N`.
- **Fix:** A rename onto the name copies the rows for the program that makes it, but for a beginning that equals the replaced file. `carried.csv` gets its mark the same way.
- **Test:** `tests/e2e/results/test_counters.py`, `test_counters_that_are_renamed_into_place_are_their_movers`
- **Cost:** Such hosts have a further output file.
