# A range with three dots ended at a tenth of its value

- **Found by:** a model's reading of the code.
- **How it showed:** With `start: 0...5ms`, all hosts started within 0.5 ms.
- **Cause:** The range was split at the first two dots, and `.5ms` is a time.
- **Fix:** It is refused by name, since either could be meant.
- **Test:** `ChangedFile.a_range_has_two_dots`.
- **Cost:** None.
