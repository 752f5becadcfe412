# Polling loops that the manual called simple were not skipped

This is also `listed-polling-calls-not-skipped`.

- **Found by:** an independent check of the promises.
- **How it showed:** Every call was made if the compiler joined two counters in a vector, or the loop polled a Unix socket, gave `recvmmsg` a timeout, asked for the time zone, or filled 64 headers.
- **Cause:** The proof did not follow vectors or those arguments, and tracked 240 words.
- **Fix:** It follows them, and tracks 1,024 words of a thread that is alone. See [real pollers](../real-pollers.md).
- **Test:** `test_loops_of_every_listed_kind_are_skipped`.
- **Cost:** None.
