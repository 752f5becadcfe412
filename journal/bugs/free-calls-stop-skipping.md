# With a `call_cost` below 1 ns, a simple polling loop was not skipped

- **Found by:** an independent check of the promises.
- **How it showed:** A wait of 5 virtual seconds had reached 2.2 after 148 s.
- **Cause:** Proofs shared their condition with the quick answers to repeated calls, which cannot add the least cost of 1 ns.
- **Fix:** A proof makes its calls by their handlers, so it no longer asks. A counted CPU [was mended later](counted-cpu-skips-no-free-calls.md).
- **Test:** `test_loops_of_every_listed_kind_are_skipped`.
- **Cost:** None.
