# With a `call_cost` below 1 ns, a simple polling loop is not skipped

- **Found by:** an independent check of the promises.
- **How it showed, and cause:** see [its case](../../tests/faults/known_bugs/programs/free-calls-stop-skipping/README.md).
- **Fix:** None was tried. It is open.
- **Test:** That case, which is expected to fail.
- **Cost:** None.
